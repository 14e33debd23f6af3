"""old-fork: a fork of the control table must be reported after more than 16 elections on one side.

Tracker 3 has writes that a rollback takes from the other two, which then acknowledge others. The
elections are in the lost history, or in the variant in the kept one.
With --control, there are none.
"""

import signal
import time

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import poll_until, wait_until
from topology import create_cluster, restart_with_copy

FENCING_SECONDS = 22
ELECTION_COUNT = 18
LOST_IDS, KEPT_IDS = range(100, 103), range(200, 220)


def block_peers(tracker, peer_ids):
    wait_until(lambda: tracker.fetch_json("/v1/revision"), "a control leader")
    for peer_id in peer_ids:
        tracker.require_response("PUT", f"/v1/policy/excluded-sources/{peer_id}", force="true")


def force_elections(cluster):
    for _ in range(0 if IS_CONTROL else ELECTION_COUNT):
        leader = cluster.wait_for_leader()
        leader.stop_process(signal.SIGTERM)
        leader.start_process()
        wait_until(lambda: leader.fetch_json("/v1/revision"), "a control leader")
        leader.wait_until_ready()


def check_writes():
    cluster = create_cluster(shard_count=1)
    *voters, absent = trackers = cluster.start_trackers()
    absent.stop_process()
    time.sleep(FENCING_SECONDS)
    restart_with_copy(voters, "data", "copy")
    absent.start_process()
    cluster.wait_until_ready()
    block_peers(voters[0], LOST_IDS)
    if not VARIANT:
        force_elections(cluster)
    time.sleep(2)
    absent.stop_process()

    restart_with_copy(voters, "copy", "data")
    block_peers(voters[0], KEPT_IDS)
    if VARIANT:
        force_elections(cluster)
    absent.start_process()
    is_saved = poll_until(lambda: any(absent.data_directory.glob("diverged-*")), 60)
    cluster.wait_until_ready()
    policies = [wait_until(lambda: each.fetch_json("/v1/policy"), "a policy") for each in trackers]
    actual_ids = [sorted(map(int, policy["excluded_source_ids"])) for policy in policies]
    is_kept = all(ids == list(KEPT_IDS) for ids in actual_ids)
    is_reported = "diverged-" in cluster.print_status().stdout
    return (
        is_saved and is_kept and is_reported,
        f"saved: {is_saved}; reported: {is_reported}; every tracker has the kept writes: {is_kept}",
    )


run_test(check_writes, seconds=220, cores=1, variants=("kept",))
