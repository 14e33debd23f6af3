"""replaced-host-supersedes: a second process with a running tracker's node_id must not join.

The host of tracker 3 dies, and node 3 is started on another host with an empty disk, as
docs/runbook.md allows. The old host then boots again with its data, and its service manager starts
the tracker. That process must not take part in any group: no replica of the replacement may be
quarantined, no term may end, and node 3 must keep the replacement's address.

In the variant late_network, the old host reaches the others only 8 s after its tracker's start.
With --control the old host boots with an empty disk.
"""

import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import wait_until

NODE_IDS = [1, 2, 3]
OBSERVATION_SECONDS = 25


def fetch_terms(cluster: Cluster) -> list[int]:
    return [group["term"] for group in cluster.require_status()["groups"]]


def check_replacement() -> tuple[bool, str]:
    cluster = Cluster(shard_count=3, serving_thread_count=1)
    first, second, old_host = cluster.start_trackers()
    old_host.stop_process()
    replacement = cluster.add_tracker(4, [1, 2])
    replacement.node_id = replacement.config["node_id"] = 3
    cluster.trackers[3] = cluster.trackers.pop(4)
    replacement.start_process()
    for tracker in (first, second):
        tracker.config["seeds"][3] = replacement.config["replication_address"]
    cluster.wait_until_stable(NODE_IDS)
    time.sleep(5)
    cluster.wait_until_stable(NODE_IDS)
    terms = fetch_terms(cluster)

    if IS_CONTROL:
        old_host.erase_data()
    partition = cluster.partition_trackers(old_host) if VARIANT == "late_network" else None
    old_host.start_process()
    wait_until(old_host.is_alive, "the old host's tracker")
    if partition:
        time.sleep(8)
        partition.reconnect_trackers()
    time.sleep(OBSERVATION_SECONDS)

    cluster.print_status()
    quarantine_count = replacement.read_log().count("quarantined: superseded")
    term_count = sum(fetch_terms(cluster)) - sum(terms)
    nodes = cluster.require_status()["nodes"]
    has_address = any(node["admin_url"].startswith(replacement.url) for node in nodes)
    return (
        quarantine_count == 0 and term_count == 0 and has_address,
        f"{quarantine_count} quarantines of the replacement's replicas, {term_count} new terms; "
        f"node 3 is the replacement: {has_address}; the old host is ready: {old_host.is_ready()}",
    )


run_test(check_replacement, seconds=100, variants=("late_network",))
