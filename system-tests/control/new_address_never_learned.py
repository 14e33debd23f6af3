"""control-4: a tracker that restarts on a new address must rejoin, and the cluster must recover.

Tracker 4 has replaced tracker 1, so the members are 2, 3 and 4, and no `seeds` list names tracker
4. Default: tracker 3 is down and shown as non-voting. Tracker 4 restarts on a new address, as the
runbook allows, and then tracker 3 returns.
--variant power-loss: all three are killed and restarted, tracker 4 on a new address. Afterwards
every tracker must be ready, accept a write, and show a withdrawal.
With --control, tracker 4 keeps its address.
"""

import signal
import time

from harness.content import create_registration
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import poll_until, wait_until
from topology import create_cluster

MEMBER_IDS = [2, 3, 4]
TIMEOUT_SECONDS = 75


def is_fenced(cluster, node_id):
    status = cluster.fetch_status(cluster.get_trackers([2, 4]))
    return bool(status) and all(
        group["voter_ids"] and node_id not in group["voter_ids"] for group in status["groups"]
    )


def check_address_change():
    cluster = create_cluster()
    trackers = cluster.trackers
    cluster.start_trackers(3)
    cluster.wait_until_stable([1, 2, 3])
    cluster.add_tracker(4, [2, 3]).start_process()
    cluster.wait_until_stable([1, 2, 3, 4])
    cluster.run_sowatch("node", "remove", 1, trackers=cluster.get_trackers(MEMBER_IDS))
    trackers[1].stop_process(signal.SIGTERM)
    cluster.wait_until_stable(MEMBER_IDS)
    title_id = trackers[2].require_response("POST", "/v1/titles", create_registration("film"))[
        "title"
    ]["id"]

    if VARIANT == "power-loss":
        for node_id in MEMBER_IDS:
            trackers[node_id].stop_process()
        trackers[2].start_process()
    else:
        trackers[3].stop_process()
        wait_until(lambda: is_fenced(cluster, 3), "the fencing of tracker 3", 60)
        trackers[4].stop_process(signal.SIGTERM)
    if not IS_CONTROL:
        trackers[4].change_address(f"{cluster.tracker_network}.24")
    trackers[4].start_process()
    time.sleep(0 if VARIANT == "power-loss" else 10)
    trackers[3].start_process()

    poll_until(lambda: cluster.is_stable(MEMBER_IDS), TIMEOUT_SECONDS)
    cluster.print_status(cluster.get_trackers([2]))
    cluster.print_status(cluster.get_trackers([4]))
    print(
        "withdrawal through tracker 4:",
        trackers[4].call_api("PUT", "/v1/policy/withdrawn-titles/film")[0],
    )
    time.sleep(3)
    failed_ids = []
    for node_id in MEMBER_IDS:
        tracker = trackers[node_id]
        ready_status, _ = tracker.call_api("GET", "/ready")
        write_status, content = tracker.call_api(
            "POST", "/v1/titles", create_registration(f"new-{node_id}")
        )
        policy_status, policy = tracker.call_api("GET", "/v1/policy")
        is_withdrawn = policy_status == 200 and title_id in policy["withdrawn_title_ids"]
        print(
            f"tracker {node_id}: /ready {ready_status}, shows the withdrawal: {is_withdrawn},"
            f" write {write_status}",
            "" if write_status == 200 else content,
        )
        if (ready_status, write_status, is_withdrawn) != (200, 200, True):
            failed_ids.append(node_id)
    return (
        not failed_ids,
        f"running trackers not recovered after {TIMEOUT_SECONDS} s: {len(failed_ids)} of 3",
    )


run_test(check_address_change, seconds=110, variants=["power-loss"])
