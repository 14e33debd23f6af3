"""maps-11: `map push --as-version` must not replace a followed source, nor drop most prefixes
without --yes.

With --control, the same two pushes have no --as-version.
"""

import time

from harness.alto_server import MockAltoServer
from harness.maps import create_cost_map, create_network_map, fetch_cost, publish_maps, write_json
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition
from topology import start_cluster

PIDS = {"acme:a": [f"10.1.{index}.0/24" for index in range(99)], "beta:a": ["10.2.0.0/16"]}


def check_pushes():
    cluster = start_cluster()
    tracker = cluster.trackers[1]
    network, costs = create_network_map(PIDS), create_cost_map(
        PIDS, lambda a, b: 1 if a == b else 10
    )
    publish_maps(tracker, network, costs)
    cost_file = write_json("costs.json", create_cost_map(PIDS, lambda a, b: 1 if a == b else 77))

    def push_network_map(network_map, version):
        result = cluster.run_sowatch(
            "map",
            "push",
            write_json("network.json", network_map),
            cost_file,
            *([] if IS_CONTROL else ["--as-version", version]),
            check=False,
        )
        return result.returncode == 0

    has_dropped = push_network_map(create_network_map({**PIDS, "acme:a": []}), 100)
    upstream = MockAltoServer(network, costs, has_stream=False)
    cluster.run_sowatch("map", "follow", upstream.directory_url, "--poll-seconds", 1)
    require_condition(
        poll_until(lambda: "polling" in cluster.run_sowatch("map", "show").stdout, 30),
        "the upstream is not polled",
    )
    has_replaced = push_network_map(network, 200)
    time.sleep(20)
    status = cluster.run_sowatch("map", "show").stdout.splitlines()[-1]
    has_replaced &= "follows" in status
    figure = (
        f"dropped 99 of 100 prefixes without --yes: {has_dropped}; replaced a followed source:"
        f" {has_replaced}; 20 s later the cost is {fetch_cost(tracker, 'acme:a', 'beta:a')},"
        f" the upstream's is 10, and show prints '{status}'"
    )
    return not has_dropped and not has_replaced, figure


run_test(check_pushes, seconds=90)
