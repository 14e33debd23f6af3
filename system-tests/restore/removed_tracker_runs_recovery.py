"""recovery-on-removed-tracker: `node recover` must keep the writes that a running member has.

Tracker 1 dies, so the operator adds tracker 4 and removes 1, as docs/runbook.md describes. A policy
change, a map and a title are then acknowledged, and tracker 4 has them. Trackers 2 and 3 are lost.
The machine of tracker 1 boots, and its URL is still the operator's first. The operator runs
`node recover 2 3`, with every member running or named. The trackers must then answer with those
writes, and tracker 4 must still have them. With --control, tracker 1 stays down.
"""

import json
import time

from harness.content import create_registration
from harness.maps import create_cost_map, create_network_map, fetch_cost, publish_maps
from harness.script import IS_CONTROL, run_test
from harness.tracker import Tracker
from harness.waiting import wait_until
from topology import create_cluster

PIDS = {"acme:a": ["10.1.0.0/16"], "beta:a": ["10.2.0.0/16"]}
OLD_COST, NEW_COST = 10, 20
SETTLE_SECONDS = 15


def push_cost(tracker: Tracker, cost: int) -> None:
    costs = create_cost_map(PIDS, lambda source, target: 1 if source == target else cost)
    publish_maps(tracker, create_network_map(PIDS), costs)


def has_writes(tracker: Tracker) -> bool:
    policy = tracker.fetch_json("/v1/policy", allow_stale="true")
    titles = tracker.fetch_json("/v1/titles", allow_stale="true")
    return bool(policy and not policy["peers"]["is_enabled"] and titles)


def check_recovery() -> tuple[bool, str]:
    cluster = create_cluster(shard_count=1)
    removed_tracker, *lost_trackers = cluster.start_trackers(3)
    push_cost(removed_tracker, OLD_COST)
    time.sleep(2)
    removed_tracker.stop_process()
    survivor = cluster.add_tracker(4, [1, 2, 3])
    survivor.start_process()
    survivor.wait_until_ready()
    cluster.run_sowatch("node", "remove", 1)
    cluster.wait_until_stable([2, 3, 4])
    cluster.run_sowatch("policy", "peers", "off")
    survivor.require_response("POST", "/v1/titles", create_registration("film"))
    push_cost(survivor, NEW_COST)
    wait_until(lambda: has_writes(survivor), "the writes on tracker 4")

    for tracker in lost_trackers:
        tracker.destroy_node()
    if not IS_CONTROL:
        removed_tracker.start_process()
        wait_until(removed_tracker.is_alive, "tracker 1")
    time.sleep(SETTLE_SECONDS)
    recovery = cluster.run_sowatch("node", "recover", 2, 3, "--accept-data-loss", check=False)
    time.sleep(SETTLE_SECONDS)

    exit_status = cluster.run_sowatch("status", check=False).returncode
    policy = json.loads(cluster.run_sowatch("policy", "show", "--json").stdout)
    are_peers_off = not policy["peers"]["is_enabled"]
    title_count = len(cluster.list_titles())
    is_retained = has_writes(survivor)
    cost = fetch_cost(survivor, "acme:a", "beta:a")
    return (
        are_peers_off and title_count == 1 and is_retained and cost == NEW_COST,
        f"`node recover` exits with {recovery.returncode} and `status` with {exit_status};"
        f" peers are off: {are_peers_off}; titles: {title_count} of 1; tracker 4 has the writes:"
        f" {is_retained}, and the cost {cost} (expected {NEW_COST})",
    )


run_test(check_recovery, seconds=120, cores=1)
