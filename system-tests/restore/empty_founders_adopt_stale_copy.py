"""stale-copy: emptied trackers must not form the control group from an old copy while a member with
a later one is down.

Trackers 1 to 3 hold the control group of five. Tracker 4 goes down, a write is acknowledged, and
then all trackers stop and the three lose their disks. They restart with tracker 4, and a client
tries another write. Tracker 5 starts 30 s later. Every acknowledged write must be present, without
an operator having accepted a loss.
waiting-control, the variant `status`: until then, `status` must fail if writes are refused.
With --control, tracker 5 starts with the others.
"""

import time

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import require_condition, wait_until
from topology import create_cluster

FOUNDER_IDS = [1, 2, 3]
DELAY_SECONDS = 30


def block_peer(tracker, peer_id):
    """Returns whether the write was acknowledged."""
    return tracker.call_api("PUT", f"/v1/policy/excluded-sources/{peer_id}", force="true")[0] == 200


def check_writes():
    cluster = create_cluster(shard_count=1)
    founders = cluster.start_trackers()
    stale, current = [cluster.add_tracker(node_id, FOUNDER_IDS) for node_id in (4, 5)]
    for tracker in (stale, current):
        tracker.start_process()
    cluster.wait_until_stable()
    voter_ids = cluster.require_status()["groups"][-1]["voter_ids"]
    require_condition(sorted(voter_ids) == FOUNDER_IDS, f"the control group is on {voter_ids}")
    time.sleep(3)
    stale.stop_process()
    require_condition(block_peer(founders[0], 100), "the first write was refused")
    time.sleep(3)
    current.stop_process()
    for tracker in founders:
        tracker.stop_process()
    for tracker in founders:
        tracker.erase_data()

    for tracker in (*founders, stale, *([current] if IS_CONTROL else [])):
        tracker.start_process()
    time.sleep(DELAY_SECONDS)
    expected_ids = {100, 200} if block_peer(founders[0], 200) else {100}
    if VARIANT == "status":
        exit_status = cluster.print_status().returncode
        return (
            200 in expected_ids or exit_status != 0,
            f"acknowledged: {sorted(expected_ids)}; `status` exits with {exit_status}",
        )
    if not IS_CONTROL:
        current.start_process()
    cluster.wait_until_ready()
    time.sleep(10)
    policy = wait_until(lambda: founders[0].fetch_json("/v1/policy"), "the policy")
    missing_ids = expected_ids - set(map(int, policy["excluded_source_ids"]))
    return not missing_ids, f"acknowledged: {sorted(expected_ids)}; missing: {sorted(missing_ids)}"


run_test(check_writes, seconds=100, cores=1, variants=("status",))
