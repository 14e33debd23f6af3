"""catalogue-download-collapse: a library is registered while a large fleet follows the catalogue.

There are 500 modelled servers for each core of the trackers. 20,000 titles are registered in
batches, which every server downloads. The first tracker must acknowledge each batch and answer a
read of the status after it, and the servers' polls must then succeed again.

With --control, there are 10 servers.
"""

import os
import time

from harness.cluster import Cluster
from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until, read_clock
from modelled_followers import ModelledFleet, pin_trackers

TITLE_COUNT, BATCH_SIZE = 20_000, 500
SERVERS_PER_TRACKER_CORE = 500
WRITE_TIMEOUT_S, READ_TIMEOUT_S, RECOVERY_SECONDS = 30, 5, 120


def is_fleet_idle(fleet: ModelledFleet) -> bool:
    before = fleet.read_counts()
    time.sleep(6)
    added = fleet.read_counts() - before
    log_message(f"followers in 6 s: {dict(added)}")
    return added["status_200"] > 0 and not added["failed_catalogue_polls"] + added["timeouts"]


def check_import() -> tuple[bool, str]:
    core_count = len(os.sched_getaffinity(0))
    cluster = Cluster(java_options={"tracker": "-Xmx2g"}, shard_count=3)
    tracker = cluster.add_trackers(3)[0]
    follower_cores = pin_trackers(cluster)
    server_count = SERVERS_PER_TRACKER_CORE * (core_count - len(follower_cores))
    cluster.found_cluster()
    fleet = ModelledFleet(cluster, 10 if IS_CONTROL else server_count, follower_cores)
    time.sleep(15)
    failure_count, max_duration_s = 0, 0.0
    for start in range(0, TITLE_COUNT, BATCH_SIZE):
        start_time = read_clock()
        body = {"titles": [create_registration(f"t-{n}") for n in range(start, start + BATCH_SIZE)]}
        status, _ = tracker.call_api(
            "POST", "/v1/catalogue/registrations", body, timeout_s=WRITE_TIMEOUT_S
        )
        write_time = read_clock()
        has_status = bool(tracker.fetch_json("/v1/status", timeout_s=READ_TIMEOUT_S))
        log_message(
            f"batch: {status} after {write_time - start_time:.1f} s;"
            f" status: {has_status} after {read_clock() - write_time:.1f} s"
        )
        failure_count += status != 200 or not has_status
        max_duration_s = max(max_duration_s, write_time - start_time)
    has_recovered = poll_until(lambda: is_fleet_idle(fleet), RECOVERY_SECONDS)
    return not failure_count and has_recovered, (
        f"{failure_count} batches or their reads failed, and one took {max_duration_s:.1f} s;"
        f" {fleet.read_counts()['timeouts']} polls timed out; they succeed again: {has_recovered}"
    )


run_test(check_import, seconds=150, cores=4)
