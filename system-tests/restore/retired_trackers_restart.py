"""retired-quorum: trackers that `node recover` has retired must not revert the survivor's writes.

Trackers 2 and 3 are killed, and tracker 1 acknowledges a write after a forced recovery. The two
start again while they cannot reach it, and may elect a leader. Once they reach it, they must stop
serving, and its write must remain.

In the variant `paused`, they never restart. In `fenced`, the partition lasts until they have made
tracker 1 non-voting. With --control, there is no partition.
"""

import signal
import time

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import poll_until, wait_until
from topology import create_cluster

PEER_ID = 100
FENCING_SECONDS = 22


def check_survivor() -> tuple[bool, str]:
    cluster = create_cluster(shard_count=1)
    survivor, *retired = cluster.start_trackers()
    for tracker in retired:
        if VARIANT == "paused":
            tracker.send_signal(signal.SIGSTOP)
        else:
            tracker.stop_process()
    time.sleep(5)
    cluster.run_sowatch("node", "recover", 2, 3, "--accept-data-loss", trackers=[survivor])
    wait_until(lambda: survivor.fetch_json("/v1/revision"), "a control leader")
    survivor.require_response("PUT", f"/v1/policy/excluded-sources/{PEER_ID}", force="true")

    partition = None if IS_CONTROL else cluster.partition_trackers(survivor)
    for tracker in retired:
        if VARIANT == "paused":
            tracker.send_signal(signal.SIGCONT)
        else:
            tracker.start_process()
    wait_until(lambda: all(each.is_alive() for each in retired), "the retired trackers")
    has_leader = poll_until(lambda: retired[0].fetch_json("/v1/revision", timeout_s=5), 30)
    if VARIANT == "fenced":
        time.sleep(FENCING_SECONDS)
    if partition:
        partition.reconnect_trackers()
    time.sleep(30)

    cluster.print_status([survivor])
    ready_ids = [each.node_id for each in cluster.trackers.values() if each.is_ready()]
    policy = wait_until(lambda: survivor.fetch_json("/v1/policy"), "the policy")
    has_write = PEER_ID in map(int, policy["excluded_source_ids"])
    return (
        has_write and ready_ids == [survivor.node_id],
        f"the retired trackers had a leader: {bool(has_leader)}; the write remains: {has_write};"
        f" ready trackers: {ready_ids}",
    )


run_test(check_survivor, seconds=100, cores=2, variants=("paused", "fenced"))
