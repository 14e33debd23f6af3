"""forked-log: a tracker of a lost history must take no later write away, whenever it returns.

The disks of trackers 1 and 2 are copied while tracker 3 is down and non-voting. It returns and gets
many writes. It is down again when the two disks are rolled back, and they acknowledge a few other
writes. Then all three start, tracker 3 first. Every write since the rollback must remain.
In the variant `recovery`, tracker 2 is lost instead, and the operator runs `node recover`.
With --control, tracker 3 stays down between the copy and the rollback.
"""

import time

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.tracker import Tracker
from harness.waiting import wait_until
from topology import create_cluster, restart_with_copy

FENCING_SECONDS = 22
LOST_IDS = range(100, 140)
KEPT_IDS = range(200, 205)


def block_peers(tracker: Tracker, peer_ids: range) -> None:
    wait_until(lambda: tracker.fetch_json("/v1/revision"), "a control leader")
    for peer_id in peer_ids:
        tracker.require_response("PUT", f"/v1/policy/excluded-sources/{peer_id}", force="true")


def check_writes() -> tuple[bool, str]:
    cluster = create_cluster(shard_count=1)
    *voters, absent = cluster.start_trackers()
    absent.stop_process()
    time.sleep(FENCING_SECONDS)
    restart_with_copy(voters, "data", "copy")
    if not IS_CONTROL:
        absent.start_process()
        cluster.wait_until_ready()
    block_peers(voters[0], LOST_IDS)
    time.sleep(2)
    absent.stop_process()
    restart_with_copy(voters, "copy", "data")
    block_peers(voters[0], KEPT_IDS)
    time.sleep(2)
    for voter in voters:
        voter.stop_process()

    absent.start_process()
    wait_until(lambda: cluster.fetch_status([absent]), "the status of tracker 3")
    voters[0].start_process()
    wait_until(lambda: cluster.fetch_status(voters[:1]), "the status of tracker 1")
    time.sleep(5)
    if VARIANT == "recovery":
        cluster.selected_trackers = [absent, voters[0]]
        cluster.run_sowatch("node", "recover", 2, "--accept-data-loss")
    else:
        voters[1].start_process()
    cluster.wait_until_ready()
    cluster.print_status()
    policy = wait_until(lambda: absent.fetch_json("/v1/policy"), "the policy")
    actual_ids = set(map(int, policy["excluded_source_ids"]))
    missing_ids = sorted(set(KEPT_IDS) - actual_ids)
    return not missing_ids, f"missing writes: {missing_ids}; the policy has {sorted(actual_ids)}"


run_test(check_writes, seconds=120, cores=2, variants=("recovery",))
