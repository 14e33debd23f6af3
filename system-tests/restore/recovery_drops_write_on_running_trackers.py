"""restore-1: `node recover` must keep an acknowledged write that only trackers' copies still hold.

Five trackers run, with the control group on 1 to 3. Its leader is partitioned, and appends a write
that cannot commit. The other two acknowledge `policy block-peer`, which reaches the copies on
trackers 4 and 5. Those two voters are then lost, the partition ends, and the operator runs `node
recover`. The peer must stay blocked.
With --control, the partitioned tracker is a follower, whose log has no uncommitted entry.
"""

import threading
import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until
from topology import start_cluster_with_idle_control_leader, wait_for_connections

PEER_ID = "5000000001"


def is_peer_blocked(tracker, **query):
    return PEER_ID in map(
        str, tracker.require_response("GET", "/v1/policy", **query)["excluded_source_ids"]
    )


def check_policy_after_recovery():
    cluster, leader = start_cluster_with_idle_control_leader()
    voters, copy_holders = cluster.get_trackers([1, 2, 3]), cluster.get_trackers([4, 5])
    survivor = next(each for each in voters if each is not leader) if IS_CONTROL else leader
    lost_trackers = [each for each in voters if each is not survivor]

    headers = survivor.fetch_write_headers()
    partition = cluster.partition_trackers(survivor)
    request = ("PUT", "/v1/policy/server-price", {"server_price": 7}, 30, headers)
    writer = threading.Thread(target=survivor.call_api, args=request)
    writer.start()
    cluster.run_sowatch("policy", "block-peer", PEER_ID, "--force", trackers=lost_trackers)
    wait_until(lambda: all(map(is_peer_blocked, copy_holders)), "the copies on trackers 4 and 5")
    writer.join()

    for tracker in lost_trackers:
        tracker.destroy_node()
    partition.reconnect_trackers(copy_holders)
    running_trackers = cluster.selected_trackers = [survivor, *copy_holders]
    wait_for_connections(running_trackers)
    time.sleep(8)
    count_before = sum(is_peer_blocked(each, allow_stale="true") for each in running_trackers)
    cluster.run_sowatch(
        "node", "recover", *(each.node_id for each in lost_trackers), "--accept-data-loss"
    )
    cluster.wait_until_ready(timeout_s=90)
    # Trackers cache the parsed policy by its revision, which would hide a loss until a write.
    cluster.run_sowatch("policy", "copy-budget", 5)
    time.sleep(3)
    count_after = sum(map(is_peer_blocked, running_trackers))
    return (
        count_after == 3,
        f"of 3 trackers, {count_before} had the write before the recovery, {count_after} after",
    )


run_test(check_policy_after_recovery, seconds=80)
