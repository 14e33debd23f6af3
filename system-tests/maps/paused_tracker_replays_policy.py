"""maps-17: an acknowledged `--undo` stays in force when a paused tracker resumes.

Tracker 3, the first URL, is paused. `policy drain-cluster` and `policy disable-peers` time out
there after 30 s, and succeed on the next URL. Both are then undone through the other trackers.
Tracker 3 resumes, and no command runs any more.
With --control, the paused tracker's URL comes last, so it gets no request.
"""

import signal
import time

from harness.maps import create_cost_map, create_network_map, publish_maps
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from topology import start_cluster

PIDS = {"acme:a": ["10.1.0.0/16"], "east:dc": ["10.2.0.0/16"]}
LEVERS = [("drain-cluster", "east:dc"), ("disable-peers", "acme")]


def check_policy():
    cluster = start_cluster()
    first, second, third = cluster.trackers.values()
    publish_maps(
        third, create_network_map(PIDS), create_cost_map(PIDS, lambda a, b: 1 if a == b else 10)
    )

    def list_policy_names():
        policy = first.require_response("GET", "/v1/policy")
        return policy["drained_group_names"] + policy["server_only_isps"]

    third.send_signal(signal.SIGSTOP)
    time.sleep(3)
    for lever in LEVERS:
        cluster.run_sowatch(
            "policy",
            *lever,
            trackers=[first, second, third] if IS_CONTROL else [third, first, second],
        )
    for lever in LEVERS:
        cluster.run_sowatch("policy", *lever, "--undo", trackers=[first, second])
    require_condition(not list_policy_names(), "the policy is not empty after --undo")
    third.send_signal(signal.SIGCONT)
    time.sleep(15)
    names = list_policy_names()
    figure = (
        f"{len(names)} of {len(LEVERS)} acknowledged --undo commands were reversed after"
        f" SIGCONT: {names}"
    )
    return not names, figure


run_test(check_policy, seconds=100)
