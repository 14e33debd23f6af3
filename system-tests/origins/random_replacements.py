"""Trackers and disks are replaced as docs/runbook.md describes, in a seeded random order, while
titles are published and moved between origins, and maps are pushed. No acknowledged manifest, tree,
origin or map version may be lost.

After each step the operator waits only for what the runbook names: the end of `node remove`, or
`status` to exit with 0. The disk of a tracker that has left is erased at once. At the end, the
files on the members' disks are compared with the acknowledged ones, and must be in three zones.

With --control, nothing is replaced. For the full size:

    tools/test-system origins/random_replacements --cores 4 --timeout 3600 -- --title-count 40000
"""

import argparse
import gzip
import hashlib
import itertools
import random
import signal
import struct
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.cluster import Cluster
from harness.maps import create_cost_map, create_network_map, push_maps
from harness.script import IS_CONTROL, argument_parser, run_test
from harness.tracker import Tracker
from harness.waiting import log_message, require_condition, wait_until
from origin_catalogue import PIECE_BYTES, compute_manifest_digest, create_content, create_manifest

ZONES = ["a", "b", "c"]
TREE_BYTES = 4_000
HEADER_BYTES = 200
PART_HASH_KIND = 3
BATCH_TITLE_COUNT = 250
THREAD_COUNT = 8
STEP_TIMEOUT_SECONDS = 900
TRACKER_JAVA_OPTIONS = "-Xms32m -Xmx1g -XX:TieredStopAtLevel=1"
PREFIXES_BY_PID = {"a:1": ["10.1.0.0/16"], "b:1": ["10.2.0.0/16"]}
# Four snapshots retain at least this many versions.
RETAINED_VERSION_COUNT = 3 * 256


def create_tree_file(name: str) -> bytes:
    """Returns pseudorandom bytes, since trackers do not parse a tree."""
    tree = random.Random(name).randbytes(TREE_BYTES)
    return tree + hashlib.sha256(tree).digest()


def create_registration(urls_by_name: dict[str, str]) -> dict[str, Any]:
    body: dict[str, Any] = {"titles": [], "trees": {}, "origins": {}}
    for name, url in urls_by_name.items():
        digest = compute_manifest_digest(name)
        sizes = {"byte_count": len(create_content(name)), "piece_bytes": PIECE_BYTES}
        body["titles"].append(
            {"name": name, "manifest_digest": digest, "piece_duration_ms": 4000, **sizes}
        )
        header = struct.pack(">BQI", PART_HASH_KIND, 0, HEADER_BYTES)
        root = hashlib.sha256(header + create_tree_file(name)[:HEADER_BYTES]).hexdigest()
        body["trees"][digest] = {"digest": root, "header_bytes": HEADER_BYTES}
        body["origins"][name] = {"urls": [url], "allowed_hosts": []}
    return body


class Testbed:
    """The members, and what they have acknowledged."""

    def __init__(self, seed: int) -> None:
        self.seed = seed
        self.cluster = Cluster(
            shard_count=1, serving_thread_count=1, java_options={"tracker": TRACKER_JAVA_OPTIONS}
        )
        self.node_ids = itertools.count(len(ZONES) + 1)
        self.members = [
            self.cluster.add_tracker(index + 1, range(1, len(ZONES) + 1), zone=zone)
            for index, zone in enumerate(ZONES)
        ]
        self.cluster.selected_trackers = self.members
        self.cluster.found_cluster()
        self.urls_by_name: dict[str, str] = {}
        self.moved_names: set[str] = set()
        self.costs_by_version: dict[int, int] = {}
        self.is_stopping = threading.Event()

    def send_request(self, send: Callable[[Tracker], tuple[int, Any]]) -> Any:
        """Repeats a request on random members until one acknowledges it."""

        def try_member() -> list[Any]:
            status, body = send(random.choice(list(self.members)))
            require_condition(status in (0, 200, 409, 503), f"status {status}: {body}")
            return [body] if status == 200 else []

        return wait_until(try_member, "an acknowledgement", STEP_TIMEOUT_SECONDS)[0]

    def store_files(self, name: str) -> None:
        manifest = gzip.compress(create_manifest(create_content(name)))
        for suffix, body in (("manifest.gz", manifest), ("tree", create_tree_file(name))):
            path = f"/v1/metadata/{compute_manifest_digest(name)}.{suffix}"
            self.send_request(lambda each: each.call_api("PUT", path, body, headers={}))

    def register_titles(self, names: list[str], origin_index: int) -> None:
        urls = {name: f"https://origin-{origin_index}.example.com/{name}" for name in names}
        body = create_registration(urls)
        path = "/v1/catalogue/registrations"
        self.send_request(lambda each: each.call_api("POST", path, body, timeout_s=120))
        self.urls_by_name.update(urls)

    def publish_titles(self, names: list[str]) -> None:
        for name in names:
            self.store_files(name)
        self.register_titles(names, 0)

    def push_map(self, cost: int) -> None:
        network = create_network_map(PREFIXES_BY_PID)
        costs = create_cost_map(PREFIXES_BY_PID, lambda a, b: 1 if a == b else cost)
        result = self.send_request(lambda each: push_maps(each, network, costs))
        self.costs_by_version[int(result["version"])] = cost

    def write_until_stopped(self) -> None:
        generator = random.Random(f"{self.seed} writes")
        for index in itertools.count(1):
            self.publish_titles([f"new-{index}"])
            name = generator.choice(list(self.urls_by_name))
            self.register_titles([name], index)
            self.moved_names.add(name)
            self.push_map(100 + index)
            if self.is_stopping.wait(0.5):
                return

    def wait_for_status(self) -> None:
        def is_ready() -> bool:
            return self.cluster.run_sowatch("status", check=False).returncode == 0

        wait_until(is_ready, "`status` to exit with 0", STEP_TIMEOUT_SECONDS)

    def add_member(self, zone: str) -> None:
        seed_ids = [each.node_id for each in self.members if each.is_running()]
        tracker = self.cluster.add_tracker(next(self.node_ids), seed_ids, zone=zone)
        tracker.start_process()

        def has_joined() -> bool:
            nodes = (self.cluster.fetch_status(self.members) or {}).get("nodes", [])
            return any(node["id"] == tracker.node_id for node in nodes)

        wait_until(has_joined, f"{tracker.name} to join", STEP_TIMEOUT_SECONDS, 1)
        self.members.append(tracker)

    def remove_member(self, tracker: Tracker) -> None:
        self.members.remove(tracker)
        command = ("node", "remove", tracker.node_id, "--wait", STEP_TIMEOUT_SECONDS)
        self.cluster.run_sowatch(*command, timeout_s=STEP_TIMEOUT_SECONDS + 60)
        if tracker.is_running():
            tracker.stop_process(signal.SIGTERM)
            tracker.erase_data()

    def replace_disk(self, tracker: Tracker) -> None:
        self.wait_for_status()
        tracker.destroy_node()
        tracker.config["seeds"] = {
            each.node_id: each.config["replication_address"] for each in self.members
        }
        tracker.start_process()
        self.wait_for_status()

    def replace_running_tracker(self, tracker: Tracker) -> None:
        self.add_member(tracker.config["zone"])
        self.remove_member(tracker)

    def replace_dead_tracker(self, tracker: Tracker) -> None:
        self.wait_for_status()
        tracker.destroy_node()
        self.replace_running_tracker(tracker)

    def resize_zone(self, tracker: Tracker) -> None:
        zone = tracker.config["zone"]
        if sum(each.config["zone"] == zone for each in self.members) > 1:
            self.remove_member(tracker)
        else:
            self.add_member(zone)

    def replace_every_tracker(self, generator: random.Random) -> None:
        """Takes the oldest first, so that no disk outlasts the round."""
        replacements = [self.replace_disk, self.replace_running_tracker, self.replace_dead_tracker]
        generator.shuffle(replacements)
        self.resize_zone(generator.choice(self.members))
        for tracker, replace in zip(list(self.members), itertools.cycle(replacements)):
            start_time = time.monotonic()
            replace(tracker)
            seconds = time.monotonic() - start_time
            log_message(f"{replace.__name__} of {tracker.name} took {seconds:.0f} s")

    def count_zones(self, name: str, suffix: str, is_intact: Callable[[bytes], bool]) -> int:
        file_name = f"metadata/{compute_manifest_digest(name)}.{suffix}"
        files = [(each.config["zone"], each.data_directory / file_name) for each in self.members]
        return len({zone for zone, file in files if file.exists() and is_intact(file.read_bytes())})

    def has_manifest(self, name: str) -> bool:
        manifest = create_manifest(create_content(name))
        zone_count = self.count_zones(name, "manifest.gz", lambda b: gzip.decompress(b) == manifest)
        return zone_count == len(ZONES)

    def has_tree(self, name: str) -> bool:
        return self.count_zones(name, "tree", lambda b: b == create_tree_file(name)) == len(ZONES)

    def has_origin(self, name: str) -> bool:
        path = f"/v1/titles/{name}/location"
        location = self.send_request(lambda each: each.call_api("GET", path, address="192.0.2.1"))
        return bool((location.get("origins") or {}).get("urls") == [self.urls_by_name[name]])

    def has_map_version(self, version: int) -> bool:
        exports = [
            each.fetch_json("/v1/maps/export/cost-map", version=version) for each in self.members
        ]
        cost = self.costs_by_version[version]
        return all(export and export["cost-map"]["a:1"]["b:1"] == cost for export in exports)

    def count_losses(self) -> dict[str, int]:
        names = list(self.urls_by_name)
        last_version = max(self.costs_by_version)
        versions = [v for v in self.costs_by_version if v > last_version - RETAINED_VERSION_COUNT]
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            return {
                "manifests": list(map(self.has_manifest, names)).count(False),
                "trees": list(map(self.has_tree, names)).count(False),
                "origins": list(executor.map(self.has_origin, names)).count(False),
                "map versions": list(map(self.has_map_version, versions)).count(False),
            }


def check_replacements() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(parents=[argument_parser])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--title-count", type=int, default=2_000)
    parser.add_argument("--round-count", type=int, default=1)
    options = parser.parse_args()
    testbed = Testbed(options.seed)
    names = [f"title-{index}" for index in range(options.title_count)]
    batches = [names[i : i + BATCH_TITLE_COUNT] for i in range(0, len(names), BATCH_TITLE_COUNT)]
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(testbed.publish_titles, batches))
        log_message(f"published {len(names)} titles")
        writer = executor.submit(testbed.write_until_stopped)
        try:
            wait_until(lambda: len(testbed.costs_by_version) > 20 or writer.done(), "20 maps", 300)
            generator = random.Random(options.seed)
            for _ in range(0 if IS_CONTROL else options.round_count):
                testbed.replace_every_tracker(generator)
        finally:
            testbed.is_stopping.set()
        writer.result()
    testbed.wait_for_status()
    losses = testbed.count_losses()
    return (
        not any(losses.values()),
        f"{len(testbed.urls_by_name)} titles, {len(testbed.moved_names)} moved, and"
        f" {len(testbed.costs_by_version)} map versions; without all their copies: {losses}",
    )


run_test(check_replacements, seconds=250, cores=3)
