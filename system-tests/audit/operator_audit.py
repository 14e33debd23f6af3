"""Operators' acknowledged writes outlast an upgrade, a key rotation, faults, and a restore.

A cluster of the latest release is upgraded one process at a time, and then rotates its key. A
random fault follows each step, then each disk fault, with a backup during each. Meanwhile
operator_ledger.py writes and reads titles, origins, revocations, the policy and costs. At the end
several backups are restored, and must have the states of their times. After the last restore the
followers return, and `catalogue import` must bring back the final titles and revocations.

Options: --seed N, --tracker-count N, --backup-index N (of the last restore).
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import threading
import time
from pathlib import Path
from typing import Any

from harness.builds import BUILD, LATEST_RELEASE
from harness.cluster import KEY_FILE, Cluster
from harness.disks import freeze_disk, mount_loop_device
from harness.http_client import send_json_request
from harness.identity_provider import IdentityProvider
from harness.maps import create_cost_map, create_network_map, publish_maps
from harness.script import IS_CONTROL, argument_parser, run_test
from harness.service import Service
from harness.tracker import OPERATOR_CREDENTIAL_FILE, Tracker
from harness.waiting import log_message, poll_until, read_clock
from operator_ledger import PIDS, Ledger

PROCESS_FAULTS = ("kill", "pause", "partition", "kill_all")
DISK_FAULTS = ("erase", "fill", "fill_all", "fill_and_kill", "freeze", "roll_back")
DISK_MIB = 700
RECOVERY_SECONDS = 150
UNCONFIRMED_PATH = "/v1/catalogue/unconfirmed"


def fill_loop_device(directory: Path) -> None:
    """Allocates the blocks without writing them, so the device's image stays small."""
    with (directory / "filler").open("wb") as filler:
        for chunk_bytes in (1 << 20, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), filler.seek(0, os.SEEK_END), chunk_bytes)


class Operator:
    def __init__(self, options: argparse.Namespace) -> None:
        self.random = random.Random(options.seed)
        self.provider = IdentityProvider()
        self.cluster = Cluster(shard_count=2, build=LATEST_RELEASE, snapshot_threshold_mib=1)
        self.trackers = self.cluster.add_trackers(options.tracker_count)
        for tracker in self.trackers:
            mount_loop_device(tracker.disk_directory, DISK_MIB)
        self.cluster.found_cluster()
        self.cluster.start_followers(1, {"drain_seconds": 1}, login=self.provider.login)
        self.followers: list[Service] = [self.cluster.servers[1], self.cluster.account]
        network = create_network_map({pid: [f"10.{i}.0.0/16"] for i, pid in enumerate(PIDS)})
        publish_maps(self.trackers[0], network, create_cost_map(PIDS, lambda *_: 10))
        self.ledger = Ledger(self.cluster, options.seed)
        self.backups: list[tuple[str, float, float]] = []

    def take_backup(self) -> None:
        time.sleep(self.random.uniform(0, 4))
        file_name, started_at = f"backup-{len(self.backups)}.zip", read_clock()
        trackers = self.random.sample(self.trackers, len(self.trackers))
        result = self.cluster.run_sowatch("backup", file_name, trackers=trackers, check=False)
        log_message(f"{file_name}: exit status {result.returncode}, {result.stderr.strip()}")
        if result.returncode == 0:
            self.backups.append((file_name, started_at, read_clock()))

    def wait_until_ready(self, label: str) -> None:
        def is_ready() -> bool:
            statuses = [self.cluster.fetch_status([each]) for each in self.trackers]
            return all(status and status["are_trackers_ready"] for status in statuses)

        if not poll_until(is_ready, RECOVERY_SECONDS, 0.5):
            self.cluster.print_status()
            self.ledger.record_violation(f"not ready {RECOVERY_SECONDS} s after {label}")

    def inject_fault(self, fault: str) -> None:
        fault = "none" if IS_CONTROL else fault
        leader = self.cluster.find_leader() or self.trackers[0]
        victim = self.random.choice([leader, leader, *self.trackers])
        victims = self.trackers if fault.endswith("_all") else [victim]
        duration_s = self.random.uniform(2, 9)
        log_message(f"=== {fault} {victim.name}; the leader is {leader.name}")
        backup = threading.Thread(target=self.take_backup)
        backup.start()
        time.sleep(2)
        if fault == "pause":
            victim.send_signal(signal.SIGSTOP)
            time.sleep(duration_s)
            victim.send_signal(signal.SIGCONT)
        elif fault == "partition":
            partition = self.cluster.partition_trackers(victim)
            time.sleep(duration_s)
            partition.reconnect_trackers()
        elif fault == "freeze":
            with freeze_disk(victim.disk_directory):
                time.sleep(2 * duration_s)
        elif fault.startswith("fill"):
            for tracker in victims:
                fill_loop_device(tracker.disk_directory)
            time.sleep(duration_s)
            if fault == "fill_and_kill":
                victim.stop_process()
            for tracker in victims:
                (tracker.disk_directory / "filler").unlink()
            if fault == "fill_and_kill":
                victim.start_process()
        elif fault == "roll_back":
            victim.send_signal(signal.SIGSTOP)
            copy = shutil.copytree(victim.data_directory, victim.disk_directory / "copy")
            victim.send_signal(signal.SIGCONT)
            time.sleep(duration_s)
            victim.destroy_node()
            copy.rename(victim.data_directory)
            victim.start_process()
        elif fault != "none":
            for tracker in victims:
                tracker.destroy_node() if fault == "erase" else tracker.stop_process()
            for tracker in victims:
                tracker.start_process()
        self.wait_until_ready(fault)
        backup.join()

    def upgrade_processes(self) -> None:
        for service in [*self.random.sample(self.trackers, len(self.trackers)), *self.followers]:
            log_message(f"=== upgrade {service.name}")
            service.stop_process(signal.SIGTERM)
            service.build = BUILD
            service.start_process()
            service.wait_until_ready()
            self.wait_until_ready(f"the upgrade of {service.name}")
            if not poll_until(
                lambda: self.cluster.run_sowatch("status", check=False).returncode == 0, 60
            ):
                self.ledger.record_violation(f"status fails after the upgrade of {service.name}")
            if isinstance(service, Tracker):
                # The changelog allows no new disk until all trackers are upgraded.
                self.inject_fault(self.random.choice(PROCESS_FAULTS))
            else:
                self.cluster.build = BUILD

    def derive_secret(self, file_name: str, *command: object) -> None:
        self.cluster.run_sowatch(*command, "--key-file", KEY_FILE, "--output", f"{file_name}.next")
        Path(f"{file_name}.next").replace(file_name)

    def rotate_key(self) -> None:
        """Follows "Rotate keys" of docs/runbook.md."""
        server, account = self.followers
        for step, key_ids in [(["add"], [1, 2]), (["activate", 2], [2, 1]), (["remove", 1], [2])]:
            log_message(f"=== keys {step}")
            self.cluster.run_sowatch("keys", *step, "--key-file", KEY_FILE)
            for tracker in self.trackers:
                tracker.install_file(KEY_FILE)
                time.sleep(1)

            def has_keys() -> bool:
                nodes = (self.cluster.fetch_status() or {"nodes": [{}]})["nodes"]
                return all(node.get("key_ids") == key_ids for node in nodes)

            if not poll_until(has_keys, 60, 0.5):
                self.ledger.record_violation(f"status does not show the keys {key_ids}")
            self.derive_secret("account.keys", "keys", "account")
            account.install_file("account.keys")
            self.derive_secret("access.keys", "keys", "access")
            server.install_file("access.keys")
            if step[0] == "activate":
                self.derive_secret(OPERATOR_CREDENTIAL_FILE, "token", "operator")
                self.derive_secret("server-1.credential", "token", "server", "--id", 1)
                server.install_file("server-1.credential")
            self.inject_fault(self.random.choice(PROCESS_FAULTS + DISK_FAULTS))

    def restore_backup(self, index: int) -> None:
        file_name, started_at, ended_at = self.backups[index]
        log_message(f"=== restore {file_name}")
        self.cluster.destroy_trackers()
        self.cluster.found_cluster(file_name)
        states = self.ledger.read_all_states(self.trackers[-1])
        self.ledger.check_states(file_name, states, started_at, ended_at)
        self.ledger.check_manifests(self.trackers[-1], states)

    def check_followers(self, label: str) -> None:
        """The account service must grant what the ledger allows, and all must have confirmed it."""

        def send_request(method: str, path: str, subject: str, **headers: str) -> tuple[int, Any]:
            headers["Sowatch-Login"] = self.provider.issue_token(subject)
            return send_json_request(self.cluster.account.url + path, method, headers=headers)

        credential = send_request("POST", "/v1/credentials", "viewer")[1]["credential"]
        states: dict[tuple[str, str], Any] = {}
        for kind, name in self.ledger.writes:
            if kind == "revocation":
                status, _ = send_request("POST", "/v1/credentials", name)
                if status == 200:
                    states[kind, name] = None
            elif kind == "title":
                path, authorization = f"/v1/descriptor?title={name}", f"Bearer {credential}"
                status, body = send_request("GET", path, "viewer", Authorization=authorization)
                is_available = "available" in (self.ledger.get_state((kind, name)) or ())
                if status == 200:
                    states[kind, name] = (body["manifest_digest"], "available")
                    states["origin", name] = body["origins"]["urls"][0]
                elif is_available:
                    self.ledger.record_violation(f"{label}: {name} gets {status} {body}")
        self.ledger.check_states(f"{label}, the account service", states, *[read_clock()] * 2)
        if not poll_until(lambda: not self.cluster.call_api("GET", UNCONFIRMED_PATH), 30, 1):
            followers = self.cluster.call_api("GET", UNCONFIRMED_PATH)
            self.ledger.record_violation(f"{label}: unconfirmed are {followers}")

    def check_final_states(self, label: str, kinds: tuple[str, ...] | None = None) -> None:
        for tracker in self.trackers:
            states = self.ledger.read_all_states(tracker)
            if kinds is None:
                self.ledger.check_manifests(tracker, states)
            selected = {
                subject: state
                for subject, state in states.items()
                # A lost undo of a revocation is only reported.
                if kinds is None
                or subject[0] in kinds
                or (subject[0] == "revocation" and not state)
            }
            self.ledger.check_states(f"{label}, {tracker.name}", selected, *[read_clock()] * 2)


def check_audit() -> tuple[bool, str]:
    parser = argparse.ArgumentParser(parents=[argument_parser])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tracker-count", type=int, default=3)
    parser.add_argument("--backup-index", type=int, default=0)
    options = parser.parse_args()
    operator = Operator(options)
    cluster, ledger = operator.cluster, operator.ledger
    ledger.start_threads()
    time.sleep(10)
    operator.take_backup()
    operator.upgrade_processes()
    operator.rotate_key()
    for fault in operator.random.sample(DISK_FAULTS, len(DISK_FAULTS)):
        operator.inject_fault(fault)
    ledger.stop_threads(RECOVERY_SECONDS)
    time.sleep(10)  # The followers store the last writes.
    operator.check_final_states("at the end")
    operator.check_followers("at the end")
    cluster.print_status()
    if divergence := cluster.call_api("GET", "/v1/catalogue/divergence"):
        ledger.record_violation(f"a divergence without a loss: {divergence[:3]}")

    for follower in operator.followers:
        follower.stop_process(signal.SIGTERM)
    for index in (1, len(operator.backups) - 2, options.backup_index):
        operator.restore_backup(index)
    for follower in operator.followers:
        follower.start_process()
        follower.wait_until_ready()
    time.sleep(15)
    result = cluster.run_sowatch("catalogue", "import", check=False)
    print(result.returncode, result.stdout, result.stderr)
    operator.check_final_states("after the import", ("title", "origin"))
    time.sleep(10)
    operator.check_followers("after the import")
    cluster.print_status()
    return not ledger.violations, f"{dict(ledger.counts)}; violations: {ledger.violations[:5]}"


run_test(check_audit, seconds=450, cores=2)
