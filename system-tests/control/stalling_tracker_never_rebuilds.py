"""snapshot-change-timeout: short stalls of an emptied tracker must not restart its downloads.

Tracker 3 loses its disk, becomes non-voting, and is started with an empty data directory. Its link
needs DOWNLOAD_SECONDS for the shard's snapshot. As on a busy machine, its process stalls for
STALL_SECONDS again and again. It must be a ready voter within TIMEOUT_SECONDS.

With --control, it does not stall.
"""

import signal
import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, read_clock, wait_until
from large_shard import (
    create_cluster,
    fill_shard,
    get_group,
    limit_inbound_rate,
    read_received_bytes,
)

MIN_SNAPSHOT_BYTES = 14_000_000
DOWNLOAD_SECONDS = 15
STALL_SECONDS = 1.1
STALL_INTERVAL_SECONDS = 5
TIMEOUT_SECONDS = 150


def check_rebuild() -> tuple[bool, str]:
    cluster = create_cluster()
    *others, tracker = cluster.start_trackers(3)
    snapshot_bytes = fill_shard(cluster, others, MIN_SNAPSHOT_BYTES)
    tracker.destroy_node()
    wait_until(lambda: get_group(cluster).get("voter_ids") == [1, 2], "two voters")
    limit_inbound_rate(tracker, snapshot_bytes / DOWNLOAD_SECONDS)
    start_time = read_clock()
    tracker.start_process()

    def stall_and_check_voter() -> bool:
        if not IS_CONTROL:
            tracker.send_signal(signal.SIGSTOP)
            time.sleep(STALL_SECONDS)
            tracker.send_signal(signal.SIGCONT)
        return 3 in get_group(cluster, others).get("voter_ids", []) and tracker.is_ready()

    has_rebuilt = poll_until(stall_and_check_voter, TIMEOUT_SECONDS, STALL_INTERVAL_SECONDS)
    return (
        has_rebuilt,
        f"ready voter after {read_clock() - start_time:.0f} s: {has_rebuilt}; received"
        f" {read_received_bytes(tracker) / 1e6:.0f} MB for a snapshot of"
        f" {snapshot_bytes / 1e6:.0f} MB",
    )


run_test(check_rebuild, seconds=260, cores=2)
