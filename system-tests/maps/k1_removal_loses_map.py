"""K1: an acknowledged map version survives a removed tracker and then one emptied disk.

A firewall keeps trackers 3 and 4 from copying maps, so version 1 is on trackers 1 and 2. Tracker 4
joins, and tracker 1 is removed and stopped. Tracker 2 restarts with an empty disk, and the firewall
ends. With --control, there is no firewall.
"""

import itertools
import signal
import time

from harness.maps import create_cost_map, create_network_map, fetch_map_version, publish_maps
from harness.network import set_firewall
from harness.script import IS_CONTROL, run_test
from harness.tracker import ADMIN_PORT
from harness.waiting import poll_until, require_condition
from topology import start_cluster

PIDS = {"acme:a": ["10.1.0.0/16"], "beta:a": ["10.2.0.0/16"]}


def reject_map_copies(cluster):
    """Resets the admin connections between trackers 1 and 2 and trackers 3 and 4."""
    sides = [cluster.get_trackers([1, 2]), cluster.get_trackers([3, 4])]
    rules = [
        f"meta skgid {source.group_id} ip daddr {target.address} tcp dport {ADMIN_PORT} reject with"
        " tcp reset"
        for sources, targets in (sides, sides[::-1])
        for source, target in itertools.product(sources, targets)
    ]
    set_firewall(*rules, hook="output")


def check_map_version():
    cluster = start_cluster(heap="384m")
    first, second, third = cluster.trackers.values()
    fourth = cluster.add_tracker(4, [1, 2, 3])
    if not IS_CONTROL:
        reject_map_copies(cluster)
    publish_maps(
        first, create_network_map(PIDS), create_cost_map(PIDS, lambda a, b: 1 if a == b else 10)
    )
    fourth.start_process()
    require_condition(
        poll_until(lambda: len(first.require_response("GET", "/v1/status")["nodes"]) == 4, 60),
        "tracker 4 did not join",
    )
    time.sleep(5)
    result = cluster.run_sowatch("node", "remove", 1, check=False, timeout_s=120)
    if result.returncode == 0:
        first.stop_process(signal.SIGTERM)
    second.stop_process()
    second.erase_data()
    second.start_process()
    set_firewall(hook="output")
    members = [second, third, fourth]
    is_kept = poll_until(lambda: all(fetch_map_version(tracker) == 1 for tracker in members), 60)
    figure = (
        f"the members have map versions {[fetch_map_version(tracker) for tracker in members]},"
        " expected 1"
    )
    return is_kept, figure


run_test(check_map_version, seconds=180)
