"""restore-1: `node recover` fails permanently if the surviving control replica is a former leader
with an uncommitted entry.

Five trackers; the control group is on 1, 2 and 3. Its leader is partitioned, and receives one
policy write, which it appends to its log and answers with 503. The other two voters elect a leader
and change the layout: here by `node drain`, but the automatic choice of a new successor does the
same. They are then lost for good, the partition ends, and the operator runs `node recover`. It must
succeed, and every group must be rebuilt on the three running trackers.

With --control, the partitioned tracker is a follower, whose log has no uncommitted entry.
"""

import signal
import threading
import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until
from topology import start_cluster_with_idle_control_leader, wait_for_connections

GROUP_COUNT = 2


def check_recovery():
    cluster, leader = start_cluster_with_idle_control_leader()
    trackers = list(cluster.trackers.values())
    survivor = next(each for each in trackers[:3] if each is not leader) if IS_CONTROL else leader
    lost_trackers = [each for each in trackers[:3] if each is not survivor]
    running_trackers = [survivor, *trackers[3:]]

    headers = survivor.fetch_write_headers()
    partition = cluster.partition_trackers(survivor)
    request = ("PUT", "/v1/policy/server-price", {"server_price": 7}, 15, headers)
    writer = threading.Thread(target=survivor.call_api, args=request)
    writer.start()
    cluster.selected_trackers = lost_trackers
    cluster.run_sowatch("node", "drain", 5, "--wait", 0)
    writer.join()
    time.sleep(1)
    for tracker in lost_trackers:
        tracker.destroy_node()
    partition.reconnect_trackers(trackers[3:])
    cluster.selected_trackers = running_trackers
    wait_for_connections(running_trackers)
    time.sleep(5)

    def recover_quorum():
        lost_ids = [each.node_id for each in lost_trackers]
        return cluster.run_sowatch(
            "node", "recover", *lost_ids, "--accept-data-loss", check=False
        ).returncode

    exit_statuses = [recover_quorum()]
    if exit_statuses[-1]:
        exit_statuses.append(recover_quorum())
    if exit_statuses[-1]:
        log_message("restarting every running tracker")
        for tracker in running_trackers:
            tracker.stop_process(signal.SIGTERM)
        for tracker in running_trackers:
            tracker.start_process()
        wait_for_connections(running_trackers)
        time.sleep(5)
        exit_statuses.append(recover_quorum())

    def count_rebuilt_groups():
        return sum(
            len(group["voter_ids"]) == 3
            for group in survivor.require_response("GET", "/v1/status")["groups"]
        )

    cluster.run_sowatch("node", "resume", 5, "--wait", 0, trackers=[survivor], check=False)
    poll_until(lambda: count_rebuilt_groups() == GROUP_COUNT, 40)
    rebuilt_count = count_rebuilt_groups()
    cluster.print_status()
    figure = (
        f"`node recover` exited with {exit_statuses}, expected [0]; {rebuilt_count} of"
        f" {GROUP_COUNT} groups have three voters again"
    )
    return exit_statuses[-1] == 0 and rebuilt_count == GROUP_COUNT, figure


run_test(check_recovery, seconds=90)
