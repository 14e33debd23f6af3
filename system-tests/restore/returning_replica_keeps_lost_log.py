"""forked-log: a tracker that returns after a rollback of the control group's other disks must
follow the cluster, and take no later write away.

The disks of trackers 1 and 2 are copied while tracker 3 is down and non-voting. It returns and gets
some writes. It is down again when the two disks are rolled back, and they acknowledge other writes.
Tracker 3 returns, the cluster is ready, and one more write is acknowledged. Then tracker 3 becomes
the control leader, because the others are restarted. Every write since the rollback must remain.
In the variant `higher-term`, the lost history has two more elections.
With --control, tracker 3 stays down between the copy and the rollback.
"""

import signal
import time

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import require_condition, wait_until
from topology import create_cluster, restart_with_copy

FENCING_SECONDS = 22
LOST_IDS = range(100, 103)
KEPT_IDS = range(200, 220)
LAST_ID = 300


def block_peers(tracker, peer_ids):
    wait_until(lambda: tracker.fetch_json("/v1/revision"), "a control leader")
    for peer_id in peer_ids:
        tracker.require_response("PUT", f"/v1/policy/excluded-sources/{peer_id}", force="true")


def restart_control_leader(cluster):
    leader = cluster.wait_for_leader()
    leader.stop_process(signal.SIGTERM)
    leader.start_process()
    cluster.wait_until_ready()


def check_writes():
    cluster = create_cluster(shard_count=1)
    *voters, absent = cluster.start_trackers()
    absent.stop_process()
    time.sleep(FENCING_SECONDS)
    restart_with_copy(voters, "data", "copy")
    if not IS_CONTROL:
        absent.start_process()
        cluster.wait_until_ready()
        for _ in range(2 if VARIANT == "higher-term" else 0):
            restart_control_leader(cluster)
    block_peers(voters[0], LOST_IDS)
    time.sleep(2)
    absent.stop_process()

    restart_with_copy(voters, "copy", "data")
    block_peers(voters[0], KEPT_IDS)
    absent.start_process()
    cluster.wait_until_ready()
    time.sleep(10)
    block_peers(voters[0], [LAST_ID])
    for _ in range(8):
        if cluster.wait_for_leader() is absent:
            break
        restart_control_leader(cluster)
    require_condition(cluster.wait_for_leader() is absent, "tracker 3 never became the leader")
    time.sleep(5)
    cluster.print_status()
    policy = wait_until(lambda: voters[0].fetch_json("/v1/policy"), "the policy")
    actual_ids = set(map(int, policy["excluded_source_ids"]))
    missing_ids = sorted({*KEPT_IDS, LAST_ID} - actual_ids)
    return not missing_ids, f"missing writes: {missing_ids}; the policy has {sorted(actual_ids)}"


run_test(check_writes, seconds=95, cores=1, variants=("higher-term",))
