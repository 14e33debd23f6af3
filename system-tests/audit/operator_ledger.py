"""Operators' writes and reads through random trackers, and the check of their history.

Each subject has one writer, which repeats a request until it has a verdict. So a read must return
the state of a write that had started before its end, and was not overwritten before its start.
"""

import collections
import gzip
import hashlib
import math
import random
import struct
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from harness.cluster import Cluster
from harness.maps import fetch_cost
from harness.tracker import Tracker, create_write_headers
from harness.waiting import log_message, read_clock

TIMEOUT_SECONDS = 5
ORIGIN_URL = "http://127.0.30.1:8080"
PIDS = ("a:1", "a:2", "b:1", "b:2")
Request = tuple[str, str, Any]


@dataclass
class Write:
    state: Any
    started_at: float
    ended_at: float = math.inf


def create_manifest(content_name: str) -> bytes:
    content_digest = hashlib.sha256(content_name.encode()).digest()
    return struct.pack(">4sIQI", b"SWMF", 1, 1024, 2_000_000) + content_digest


class Ledger:
    """A subject is a tuple of a kind and a name. Its state is None until its first write."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.seed = cluster, seed
        self.writes: dict[tuple[str, str], list[Write]] = {}
        self.sent_requests: list[tuple[Request, dict[str, str]]] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []
        self.stop_event = threading.Event()
        self.threads: list[threading.Thread] = []

    def draw_tracker(self) -> Tracker:
        return random.choice(list(self.cluster.trackers.values()))

    def record_violation(self, text: str) -> None:
        self.violations.append(text)
        log_message(f"VIOLATION {text}")

    def get_state(self, subject: tuple[str, str]) -> Any:
        return self.writes[subject][-1].state if subject in self.writes else None

    def send_write(self, states: dict[tuple[str, str], Any], request: Request) -> None:
        writes = {subject: Write(state, read_clock()) for subject, state in states.items()}
        for subject, write in writes.items():
            self.writes.setdefault(subject, [Write(None, -math.inf, -math.inf)]).append(write)
        headers = None
        while True:
            tracker = self.draw_tracker()
            if headers is None:
                revision = tracker.fetch_json("/v1/revision", timeout_s=TIMEOUT_SECONDS)
                headers = None if revision is None else create_write_headers(revision)
            status, content = (
                tracker.call_api(*request, TIMEOUT_SECONDS, headers) if headers else (0, "")
            )
            self.counts[f"writes with status {status}"] += 1
            if status == 200 and headers:
                break
            if status not in (0, 401, 503):
                log_message(f"{tracker.name}: {request[:2]} got {status} {str(content)[:300]}")
                headers = None
                time.sleep(2)
            time.sleep(0.2)
        for write in writes.values():
            write.ended_at = read_clock()
        self.sent_requests.append((request, headers))

    def publish_title(self, name: str, content_name: str, url: str) -> None:
        manifest = create_manifest(content_name)
        digest = hashlib.sha256(manifest).hexdigest()
        upload = ("PUT", f"/v1/metadata/{digest}.manifest.gz", gzip.compress(manifest))
        while self.draw_tracker().call_api(*upload, TIMEOUT_SECONDS, {})[0] != 200:
            time.sleep(0.2)
        title = {
            "name": name,
            "manifest_digest": digest,
            "byte_count": 1024,
            "piece_bytes": 2_000_000,
            "piece_duration_ms": 4000,
        }
        body = {
            "titles": [title],
            "origins": {name: {"urls": [url]}},
            "replaced_retention_seconds": 86_400,
        }
        state = (self.get_state(("title", name)) or ("", "available"))[1]
        self.send_write(
            {("title", name): (digest, state), ("origin", name): url},
            ("POST", "/v1/catalogue/registrations", body),
        )

    def write_title(self, generator: random.Random, index: int, prefix: str) -> None:
        name = f"{prefix}-{index // 6 + generator.randrange(4)}"
        subject, url = ("title", name), f"{ORIGIN_URL}/{prefix}/{index}"
        current = self.get_state(subject)
        operation = generator.choice(("replace", "move", "move", "toggle", "toggle", "delete"))
        if current is None or operation == "replace":
            self.publish_title(name, url, url)
        elif operation == "move":
            urls = [write.state for write in self.writes["origin", name] if write.state]
            digests = {hashlib.sha256(create_manifest(each)).hexdigest(): each for each in urls}
            self.publish_title(name, digests[current[0]], url)
        elif operation == "toggle":
            method, state = (
                ("PUT", "withdrawn") if "available" in current else ("DELETE", "available")
            )
            path = f"/v1/policy/withdrawn-titles/{name}"
            self.send_write({subject: (current[0], state)}, (method, path, None))
        else:
            self.send_write({subject: None}, ("DELETE", f"/v1/titles/{name}", None))

    def write_revocation(self, generator: random.Random, index: int) -> None:
        subject = ("revocation", f"user-{index // 4 + generator.randrange(4)}")
        state = None if self.get_state(subject) else True
        path = f"/v1/revocations/subjects/{subject[1]}"
        self.send_write({subject: state}, ("PUT" if state else "DELETE", path, None))

    def write_policy(self, generator: random.Random, index: int) -> None:
        subject = ("excluded", str(generator.randrange(100, 105)))
        state = None if self.get_state(subject) else True
        path = f"/v1/policy/excluded-sources/{subject[1]}?force=true"
        self.send_write({subject: state}, ("PUT" if state else "DELETE", path, None))
        for path, field, value in [
            ("server-price", "server_price", 3 + index / 8),
            ("rollout", "rollout_percent", 99 - index % 99),
        ]:
            self.send_write(
                {("policy", field): value}, ("PUT", f"/v1/policy/{path}", {field: value})
            )

    def write_cost(self, generator: random.Random, index: int) -> None:
        pid = generator.choice(PIDS[1:])
        patch = {"cost-map": {PIDS[0]: {pid: 11 + index}}}
        self.send_write({("cost", pid): 11 + index}, ("POST", "/v1/maps?costs=patch", patch))

    def repeat_request(self, generator: random.Random, _: int) -> None:
        if self.sent_requests:
            request, headers = generator.choice(self.sent_requests[-200:])
            status, _ = self.draw_tracker().call_api(*request, TIMEOUT_SECONDS, headers)
            self.counts[f"repetitions with status {status}"] += 1

    def read_states(self, tracker: Tracker, names: list[str]) -> dict[tuple[str, str], Any] | None:
        """Returns None if a request fails. Only the origins of `names` are read."""
        records, revocations, policy = bodies = [
            tracker.fetch_json(f"/v1/{path}", timeout_s=TIMEOUT_SECONDS)
            for path in ("catalogue/records", "revocations", "policy")
        ]
        if None in bodies:
            return None
        states: dict[tuple[str, str], Any] = {
            subject: None for subject in list(self.writes) if subject[0] not in ("origin", "cost")
        }
        for record in records:
            if record["state"] != "deleted" and not record["deletion_epoch_second"]:
                entry = record["entry"]
                states["title", entry["name"]] = (entry["manifest_digest"], record["state"])
        states.update({("revocation", name): True for name in revocations["subjects"]})
        states.update({("excluded", name): True for name in policy["excluded_source_ids"]})
        price, rollout = policy["server_price"], policy["peers"]["rollout_percent"]
        states["policy", "server_price"] = None if price == 2 else price
        states["policy", "rollout_percent"] = None if rollout == 100 else rollout
        for name in names:
            if location := tracker.fetch_json(f"/v1/titles/{name}/location", address="127.0.0.1"):
                states["origin", name] = (location.get("origins") or {"urls": [""]})["urls"][0]
        return states

    def read_all_states(self, tracker: Tracker) -> dict[tuple[str, str], Any]:
        """Also requires the manifest of each title."""
        names = [name for kind, name in self.writes if kind == "title"]
        while (states := self.read_states(tracker, names)) is None:
            time.sleep(1)
        for pid in PIDS[1:]:
            cost = fetch_cost(tracker, PIDS[0], pid)
            states["cost", pid] = None if cost == 10 else cost
        return states

    def check_manifests(self, tracker: Tracker, states: dict[tuple[str, str], Any]) -> None:
        for (kind, name), state in states.items():
            if kind == "title" and state:
                status, _ = tracker.call_api("GET", f"/v1/metadata/{state[0]}.manifest.gz")
                if status != 200:
                    self.record_violation(f"{tracker.name}: {status} for the manifest of {name}")

    def check_states(
        self, label: str, states: dict[tuple[str, str], Any], started_at: float, ended_at: float
    ) -> None:
        for subject, state in states.items():
            writes = list(self.writes.get(subject, [Write(None, -math.inf)]))
            end_times = [write.ended_at for write in writes[1:]] + [math.inf]
            expected = [
                write.state
                for write, overwritten_at in zip(writes, end_times)
                if write.started_at <= ended_at and overwritten_at >= started_at
            ]
            self.counts["states checked"] += 1
            if state not in expected:
                self.record_violation(f"{label}: {subject} is {state}; expected one of {expected}")

    def check_read(self, generator: random.Random, _: int) -> None:
        tracker, started_at = self.draw_tracker(), read_clock()
        names = [name for kind, name in list(self.writes) if kind == "title"][-8:]
        if states := self.read_states(tracker, names):
            self.counts["reads"] += 1
            self.check_states(tracker.name, states, started_at, read_clock())

    def start_threads(self) -> None:
        def run_loop(
            action: Callable[[random.Random, int], None], seed: int, mean_s: float
        ) -> None:
            generator, index = random.Random(seed), 0
            while not self.stop_event.wait(generator.uniform(0, 2 * mean_s)):
                action(generator, index)
                index += 1

        actions: list[tuple[Callable[[random.Random, int], None], float]] = [
            (lambda generator, index: self.write_title(generator, index, "x"), 0.4),
            (lambda generator, index: self.write_title(generator, index, "y"), 0.4),
            (self.write_revocation, 0.5),
            (self.write_policy, 1),
            (self.write_cost, 1),
            (self.repeat_request, 0.3),
            (self.check_read, 0.3),
        ]
        for index, (action, mean_s) in enumerate(actions):
            arguments = (action, 100 * self.seed + index, mean_s)
            self.threads.append(threading.Thread(target=run_loop, args=arguments, daemon=True))
            self.threads[-1].start()

    def stop_threads(self, timeout_s: float) -> None:
        if not all(thread.is_alive() for thread in self.threads):
            raise RuntimeError("a thread of the ledger has failed")
        self.stop_event.set()
        for thread in self.threads:
            thread.join(timeout_s)
            if thread.is_alive():
                self.record_violation(f"a write has no verdict after {timeout_s} s")
