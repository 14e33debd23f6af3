"""maps-16: a push that was retried on another tracker takes effect once, and cannot undo later
acknowledged pushes.

Tracker 3 is paused. A push of full maps times out there, and is acknowledged by tracker 1 under the
same request_id, as `sowatch map push` does after 3 minutes. 17 patches that each add a prefix are
acknowledged. Tracker 3 then resumes, and no client sends anything more. With --control, there are
15 patches, so tracker 3 catches up by deltas.
"""

import signal
import time

from harness.maps import create_cost_map, create_network_map, publish_maps, push_maps
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from topology import start_cluster

PIDS = {"acme:a": [f"10.1.{index}.0/24" for index in range(100)], "beta:a": ["10.2.0.0/16"]}


def check_prefixes():
    cluster = start_cluster()
    first, second, third = cluster.trackers.values()
    network, costs = create_network_map(PIDS), create_cost_map(
        PIDS, lambda a, b: 1 if a == b else 10
    )
    publish_maps(third, network, costs)
    options = {"request_id": 4711, "headers": third.fetch_write_headers()}
    third.send_signal(signal.SIGSTOP)
    require_condition(
        push_maps(third, network, costs, timeout_s=5, **options)[0] == 0,
        "the paused tracker answered",
    )
    publish_maps(first, network, costs, **options)
    added_prefixes = [f"10.100.{index}.0/24" for index in range(15 if IS_CONTROL else 17)]
    for prefix in added_prefixes:
        last_version = publish_maps(
            first,
            [{"op": "add", "path": "/network-map/acme:a/ipv4/-", "value": prefix}],
            None,
            "patch",
        )
    third.send_signal(signal.SIGCONT)
    time.sleep(15)
    history = first.require_response("GET", "/v1/maps/history")
    versions = [
        entry["version"] for entry in history if entry["request_id"] == history[1]["request_id"]
    ]
    lost_prefixes = set(added_prefixes) - set(
        first.require_response("GET", "/alto/network-map")["network-map"]["acme:a"]["ipv4"]
    )
    figure = (
        f"one push published versions {versions}; {len(lost_prefixes)} of"
        f" {len(added_prefixes)} prefixes that were acknowledged up to version"
        f" {last_version} are gone"
    )
    return not lost_prefixes, figure


run_test(check_prefixes, seconds=50)
