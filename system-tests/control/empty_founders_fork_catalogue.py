"""control-1: the loss of one zone's disks must not lose an acknowledged title.

Trackers 1 to 3 (zone a) found the cluster. Trackers 4 (zone b) and 5 (zone c) join, after which
every group has exactly one replica in zone a. Zone a loses its disks. Its trackers restart with
their old node ids and empty directories, 15 s before the link to the other zones returns. Meanwhile
a client tries to register one title through tracker 1. Trackers 4 and 5 keep their quorum
throughout. Afterwards every tracker must list every acknowledged title under its acknowledged id.
--variant start-order: no partition; trackers 4 and 5 restart too, with intact disks, 15 s after
zone a.
With --control, the trackers of zone a restart one after another, and the link is up.
"""

import time

from harness.content import create_registration
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import SetupError, log_message, poll_until, wait_until
from topology import create_cluster

ZONES = {1: "a", 2: "a", 3: "a", 4: "b", 5: "c"}
FOUNDER_IDS = [1, 2, 3]
PARTITION_SECONDS = 15


def register_title(tracker, name, acknowledged_ids):
    status, entry = tracker.call_api("POST", "/v1/titles", create_registration(name))
    log_message(
        f"register {name} through tracker {tracker.node_id}: status {status}"
        + (f", id {entry['title']['id']}" if status == 200 else "")
    )
    if status == 200:
        acknowledged_ids[name] = entry["title"]["id"]
    return status == 200


def find_missing_names(tracker, acknowledged_ids):
    status, entries = tracker.call_api("GET", "/v1/titles")
    listed_ids = {entry["name"]: entry["title"]["id"] for entry in entries} if status == 200 else {}
    return sorted(
        name for name, title_id in acknowledged_ids.items() if listed_ids.get(name) != title_id
    )


def check_zone_loss():
    cluster = create_cluster()
    trackers, acknowledged_ids = cluster.trackers, {}
    for node_id in FOUNDER_IDS:
        cluster.add_tracker(node_id, FOUNDER_IDS, zone=ZONES[node_id])
    cluster.found_cluster()
    cluster.wait_until_stable(FOUNDER_IDS)
    for index in range(4):
        if not register_title(trackers[1], f"earlier-{index}", acknowledged_ids):
            raise SetupError("a registration failed before any fault")
    for node_id in (4, 5):
        cluster.add_tracker(node_id, FOUNDER_IDS, zone=ZONES[node_id]).start_process()
    cluster.wait_until_stable(list(ZONES))

    for node_id in FOUNDER_IDS:
        trackers[node_id].stop_process()
        trackers[node_id].erase_data()
    wait_until(
        lambda: register_title(trackers[4], "during-outage", acknowledged_ids),
        "a write on trackers 4 and 5",
        30,
        0.5,
    )
    partition = None
    if not IS_CONTROL and VARIANT == "start-order":
        trackers[4].stop_process()
        trackers[5].stop_process()
    elif not IS_CONTROL:
        partition = cluster.partition_trackers(*cluster.get_trackers(FOUNDER_IDS))
    for node_id in FOUNDER_IDS:
        trackers[node_id].start_process()
        if IS_CONTROL:
            poll_until(trackers[node_id].is_ready, 40)
    wait_until(
        lambda: all(trackers[node_id].is_alive() for node_id in FOUNDER_IDS),
        "the admin APIs of zone a",
        60,
    )
    time.sleep(PARTITION_SECONDS)
    register_title(trackers[1], "after-restart", acknowledged_ids)
    if partition:
        partition.reconnect_trackers()
    for tracker in trackers.values():
        if not tracker.is_running():
            tracker.start_process()

    poll_until(lambda: cluster.is_stable(list(ZONES)), 60)
    poll_until(
        lambda: not any(find_missing_names(each, acknowledged_ids) for each in trackers.values()),
        30,
    )
    cluster.print_status(cluster.get_trackers([4]))
    missing_names = {
        node_id: find_missing_names(tracker, acknowledged_ids)
        for node_id, tracker in trackers.items()
    }
    print(f"acknowledged ids: {acknowledged_ids}\nmissing titles by tracker: {missing_names}")
    missing_count = len(set().union(*missing_names.values()))
    return (
        missing_count == 0,
        f"acknowledged titles missing on some tracker: {missing_count} of {len(acknowledged_ids)}",
    )


run_test(check_zone_loss, seconds=130, variants=["start-order"])
