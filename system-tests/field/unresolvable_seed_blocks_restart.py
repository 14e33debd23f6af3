"""field-7: a restart beside a dead, fenced tracker must need no operator.

The seeds are host names. Tracker 3 is killed and its record disappears, as with container DNS.
Tracker 2 then restarts.
With --control the record stays.
"""

import time

from harness.cluster import Cluster
from harness.network import set_host_records
from harness.script import IS_CONTROL, run_test
from harness.tracker import REPLICATION_PORT
from harness.waiting import log_message, wait_until

SHARD_COUNT = 6


def check_restart():
    cluster = Cluster(
        seeds={node_id: f"tracker-{node_id}.test:{REPLICATION_PORT}" for node_id in (1, 2, 3)},
        shard_count=SHARD_COUNT,
    )
    first, second, third = trackers = cluster.add_trackers(3)
    set_host_records({f"{each.name}.test": [each.address] for each in trackers})
    cluster.found_cluster()
    third.stop_process()
    if not IS_CONTROL:
        set_host_records({f"{each.name}.test": [each.address] for each in (first, second)})
    wait_until(
        lambda: time.sleep(5)
        or cluster.run_sowatch("status", check=False).stdout.count("non-voting") > SHARD_COUNT,
        "fencing of tracker 3 in every group",
    )
    second.stop_process()
    start_count = 0
    deadline = time.monotonic() + 45
    registration = {
        "name": "probe",
        "manifest_digest": "0" * 64,
        "byte_count": 1,
        "piece_bytes": 1,
        "piece_duration_ms": 1,
    }
    status = 0
    while status != 200 and time.monotonic() < deadline:
        if not second.is_running():
            if start_count == 1:
                log_message(second.read_last_log_line())
            second.start_process()
            start_count += 1
        time.sleep(2)
        status, _ = first.call_api("POST", "/v1/titles", registration, timeout_s=3)
    outcome = "succeeded" if status == 200 else "failed for 45 s"
    return status == 200, f"admin writes {outcome}, after {start_count} starts of tracker 2"


run_test(check_restart, seconds=50)
