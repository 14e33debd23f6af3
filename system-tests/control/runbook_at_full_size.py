"""The runbook's procedures finish at the planned sizes, and `status` answers throughout.

Three trackers of the documented 2 GiB have 40,000 titles and a map of 6,000 PIDs. The lab models
3,000 servers and the viewers on the datagram path, and as many followers poll the admin API. The
trackers are restored from a backup that lacks a title, and restarted one at a time. One is lost and
replaced, and the shards are doubled. After each procedure, the servers and viewers must be back,
and a new real viewer must play a title from a real server.

`sowatch status` runs in a loop, except while no cluster exists. With --control, no procedure runs.
"""

import os
import signal
import threading
import time
from collections.abc import Callable

from harness.cluster import Cluster
from harness.content import create_registration
from harness.lab import Lab
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until, read_clock, require_condition, wait_until
from modelled_followers import ModelledFleet

TITLE_COUNT, BATCH_SIZE = 40_000, 500
SERVER_COUNT, VIEWER_COUNT, SHARD_COUNT = 3_000, 5_000, 3
FOLLOWER_CORE_COUNT = 2
MIN_RECORD_BYTES = 300
PROCEDURE_TIMEOUT_S, RETURN_TIMEOUT_S = 420, 120
SCENARIO = f"warm_up: 30s\nviewers: {{count: {VIEWER_COUNT}}}\n"


class StatusMonitor:
    """Runs `sowatch status` on a thread. Exit status 3 is an answer too."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.lock = threading.Lock()
        self.durations_s: list[float] = []
        self.failures: list[str] = []
        threading.Thread(target=self.run_commands, daemon=True).start()

    def run_commands(self) -> None:
        while True:
            with self.lock:
                start_time = read_clock()
                result = self.cluster.run_sowatch("status", check=False)
                self.durations_s.append(read_clock() - start_time)
                if result.returncode not in (0, 3):
                    self.failures.append(f"at {start_time:.0f} s: {result.stderr.strip()[:300]}")
            time.sleep(3)


class Deployment:
    def __init__(self) -> None:
        self.cluster = Cluster(java_options={"tracker": "-Xms2g -Xmx2g"}, shard_count=SHARD_COUNT)
        self.cluster.start_trackers()
        for start in range(0, TITLE_COUNT, BATCH_SIZE):
            titles = [create_registration(f"title-{n}") for n in range(start, start + BATCH_SIZE)]
            self.cluster.call_api("POST", "/v1/catalogue/registrations", {"titles": titles})
        self.lab = Lab(self.cluster, SCENARIO, "-Xmx6g", "--threads", 2, "--duration", 3_000)
        self.cluster.start_server()
        self.cluster.start_account_service()
        self.content = self.cluster.publish_title("film", 3_000_000)
        self.lab.wait_until_second(0)
        wait_until(self.has_clients, "the lab's servers and viewers", 300, 2)
        self.cluster.run_sowatch("backup", "backup.zip")
        self.cluster.publish_title("premiere", 1_000_000)
        cores = sorted(os.sched_getaffinity(0))[:FOLLOWER_CORE_COUNT]
        self.fleet = ModelledFleet(self.cluster, SERVER_COUNT, cores)
        time.sleep(15)
        self.monitor = StatusMonitor(self.cluster)

    def has_clients(self) -> bool:
        require_condition(self.lab.is_running(), f"the lab exited: {self.lab.read_last_log_line()}")
        status = self.cluster.fetch_status()
        if not status:
            return False
        viewer_count = sum(group.get("viewer_count") or 0 for group in status["groups"])
        log_message(f"{status['fleet']['live_count']} live servers, {viewer_count} viewers")
        return status["fleet"]["live_count"] >= SERVER_COUNT and viewer_count > VIEWER_COUNT / 2

    def wait_until_stable(self) -> None:
        node_ids = [tracker.node_id for tracker in self.cluster.list_running_trackers()]
        self.require_step(lambda: self.cluster.is_stable(node_ids), "ready and balanced trackers")

    def require_step(self, condition: Callable[[], object], description: str) -> None:
        if not poll_until(condition, PROCEDURE_TIMEOUT_S, 2):
            raise AssertionError(f"no {description} after {PROCEDURE_TIMEOUT_S} s")
        log_message(f"done: {description}")

    def run_command(self, *arguments: object) -> None:
        result = self.cluster.run_sowatch(*arguments, check=False, timeout_s=PROCEDURE_TIMEOUT_S)
        if result.returncode:
            raise AssertionError(f"sowatch {arguments} failed: {result.stderr.strip()[:300]}")

    def has_status_zero(self) -> bool:
        return self.cluster.run_sowatch("status", check=False).returncode == 0

    def have_downloads_ended(self) -> bool:
        """A follower that lacks the catalogue is either refused every second, or gets pages."""
        before = self.fleet.read_counts()
        time.sleep(6)
        added = self.fleet.read_counts() - before
        log_message(f"followers have received {before['received_bytes'] // 10**6} MB")
        return (
            before["received_bytes"] > SERVER_COUNT * TITLE_COUNT * MIN_RECORD_BYTES
            and added["status_200"] > SERVER_COUNT
            and added["received_bytes"] < TITLE_COUNT * MIN_RECORD_BYTES
            and not added["failed_catalogue_polls"]
        )

    def restore_backup(self) -> None:
        with self.monitor.lock:
            self.cluster.destroy_trackers()
            for tracker in self.cluster.trackers.values():
                tracker.start_process()
            self.run_command("cluster", "init", "--from", "backup.zip")
        self.require_step(self.have_downloads_ended, "restored catalogue on every follower")
        self.require_step(
            lambda: "premiere" in self.cluster.run_sowatch("catalogue", "diff", check=False).stdout,
            "report of the lost title",
        )
        self.run_command("catalogue", "import")
        self.require_step(self.has_status_zero, "exit status 0")

    def restart_trackers(self) -> None:
        for tracker in self.cluster.trackers.values():
            tracker.stop_process(signal.SIGTERM)
            tracker.start_process()
            self.require_step(tracker.is_ready, f"ready {tracker.name}")
            self.require_step(self.has_status_zero, "exit status 0")
            self.wait_until_stable()

    def replace_tracker(self) -> None:
        self.cluster.trackers[1].destroy_node()
        self.cluster.add_tracker(4, [2, 3]).start_process()
        self.require_step(
            lambda: len((self.cluster.fetch_status() or {}).get("nodes", [])) == 4, "fourth member"
        )
        self.run_command("node", "remove", 1)
        self.wait_until_stable()

    def grow_shards(self) -> None:
        self.run_command("shard", "grow", 2 * SHARD_COUNT)
        self.wait_until_stable()

    def check_service(self) -> None:
        if not poll_until(self.has_clients, RETURN_TIMEOUT_S, 2):
            raise AssertionError(f"servers or viewers are missing after {RETURN_TIMEOUT_S} s")
        played = self.cluster.read_title("film")
        if played != self.content:
            raise AssertionError(f"a new viewer got {played[:200]!r}")


def check_procedures() -> tuple[bool, str]:
    deployment = Deployment()
    deployment.check_service()
    procedures = [
        deployment.restore_backup,
        deployment.restart_trackers,
        deployment.replace_tracker,
        deployment.grow_shards,
    ]
    results, is_complete = [], True
    for procedure in [] if IS_CONTROL else procedures:
        start_time = read_clock()
        try:
            procedure()
            results.append(f"{procedure.__name__} {read_clock() - start_time:.0f} s")
            deployment.check_service()
        except AssertionError as error:
            results.append(f"{procedure.__name__}: {error}")
            is_complete = False
            break
        log_message(f"{results[-1]}; followers: {dict(deployment.fleet.read_counts())}")
    monitor = deployment.monitor
    return is_complete and not monitor.failures, (
        f"{'; '.join(results)}; {len(monitor.durations_s)} runs of status took up to"
        f" {max(monitor.durations_s, default=0):.1f} s, and these failed: {monitor.failures}"
    )


run_test(check_procedures, seconds=900, cores=8)
