"""maps-4: a change that is repeated with the same request_id takes effect once, on any tracker.

While tracker 3 is down, a JSON patch removes a PID's first prefix, among 17 other versions. Tracker
3 restarts and becomes ready, and the request is repeated there. With --control there are 15 other
versions, so it catches up by deltas.
"""

from harness.maps import (
    create_cost_map,
    create_network_map,
    fetch_map_version,
    publish_maps,
    push_maps,
)
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition
from topology import start_cluster

PIDS = {"acme:a": ["10.1.0.0/16", "10.3.0.0/16", "10.4.0.0/16"], "beta:a": ["10.2.0.0/16"]}
PATCH = [{"op": "remove", "path": "/network-map/acme:a/ipv4/0"}]
REQUEST_ID = 4711


def check_repeated_request():
    cluster = start_cluster()
    first, _, third = cluster.trackers.values()
    publish_maps(
        first, create_network_map(PIDS), create_cost_map(PIDS, lambda a, b: 1 if a == b else 10)
    )
    require_condition(
        poll_until(lambda: fetch_map_version(third) == 1, 30), "tracker 3 lacks version 1"
    )
    third.stop_process()

    def publish_cost(cost):
        patch = {"cost-map": {"acme:a": {"beta:a": cost}}}
        require_condition(
            poll_until(
                lambda: push_maps(first, None, patch, "patch", request_id=cost)[0] == 200, 60
            ),
            f"the patch with cost {cost} failed",
        )

    for cost in range(20, 34 if IS_CONTROL else 36):
        publish_cost(cost)
    version = publish_maps(first, PATCH, None, "patch", request_id=REQUEST_ID)
    publish_cost(99)
    third.start_process()
    cluster.wait_until_ready()
    require_condition(
        poll_until(lambda: fetch_map_version(third) == version + 1, 30),
        "tracker 3 did not catch up",
    )
    status, body = push_maps(third, PATCH, None, "patch", request_id=REQUEST_ID)
    print(f"first request: version {version}; repeated request: status {status}, {body}")
    poll_until(lambda: fetch_map_version(first) == fetch_map_version(third), 30)
    versions = [
        entry["version"]
        for entry in first.require_response("GET", "/v1/maps/history")
        if int(entry["request_id"]) == REQUEST_ID
    ]
    prefixes = first.require_response("GET", "/alto/network-map")["network-map"]["acme:a"]["ipv4"]
    expected = PIDS["acme:a"][1:]
    figure = (
        f"request_id {REQUEST_ID} published versions {versions}; prefixes {prefixes}, expected"
        f" {expected}"
    )
    return prefixes == expected, figure


run_test(check_repeated_request, seconds=60)
