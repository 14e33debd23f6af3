"""maps-2: a paused control leader must not publish superseded upstream maps when it resumes.

The cluster follows an update stream. While the control leader is paused, the upstream server raises
one cost in steps and restores it, and the new leader publishes all of that. After SIGCONT, every
tracker must keep the upstream's cost.
With --control, the upstream server makes the same changes and no tracker is paused.
"""

import signal
import time

from harness.alto_server import MockAltoServer
from harness.maps import create_cost_map, create_network_map, fetch_cost, fetch_map_version
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition, wait_until
from topology import start_cluster

PIDS = {"acme:a": ["10.1.0.0/16"], "beta:a": ["10.2.0.0/16"]}
NORMAL_COST = 10
RAISED_COSTS = range(100, 1100, 100)
MAX_TRIAL_COUNT = 22
CONVERGENCE_SECONDS = 75


def check_followed_costs():
    cluster = start_cluster()
    upstream = MockAltoServer(
        create_network_map(PIDS), create_cost_map(PIDS, lambda a, b: 1 if a == b else NORMAL_COST)
    )
    cluster.run_sowatch("map", "follow", upstream.directory_url)

    def has_cost(trackers, cost):
        return all(fetch_cost(tracker, "acme:a", "beta:a") == cost for tracker in trackers)

    require_condition(
        poll_until(lambda: has_cost(cluster.trackers.values(), NORMAL_COST), 30),
        "the first maps were not followed",
    )
    for trial in range(1, (3 if IS_CONTROL else MAX_TRIAL_COUNT) + 1):
        cluster.wait_until_ready()
        leader = wait_until(cluster.find_leader, "a control leader", 30)
        others = [tracker for tracker in cluster.trackers.values() if tracker is not leader]
        if not IS_CONTROL:
            leader.send_signal(signal.SIGSTOP)
        for cost in (*RAISED_COSTS, NORMAL_COST):
            upstream.set_cost("acme:a", "beta:a", cost)
            require_condition(
                poll_until(lambda: has_cost(others, cost), 60, 0.05),
                f"cost {cost} was not followed",
            )
        version = fetch_map_version(others[0])
        leader.send_signal(signal.SIGCONT)
        time.sleep(3)
        last_version = fetch_map_version(others[0])
        print(
            f"trial {trial}: leader {leader.node_id}, version {version} before SIGCONT and"
            f" {last_version} after it"
        )
        if not poll_until(
            lambda: has_cost(cluster.trackers.values(), NORMAL_COST), CONVERGENCE_SECONDS, 1
        ):
            cluster.run_sowatch("map", "show")
            costs = [
                fetch_cost(tracker, "acme:a", "beta:a") for tracker in cluster.trackers.values()
            ]
            figure = (
                f"trial {trial}: {last_version - version} superseded updates were published"
                f" again; {CONVERGENCE_SECONDS + 3} s later the trackers serve cost {costs},"
                f" and the upstream {NORMAL_COST}"
            )
            return False, figure
    return (
        True,
        f"all trackers serve the upstream's cost {NORMAL_COST} after each of {trial} trials",
    )


run_test(check_followed_costs, seconds=260)
