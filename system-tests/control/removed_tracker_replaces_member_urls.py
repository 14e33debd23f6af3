"""stale-member-list: running servers and account services must keep the trackers that they learned.

Tracker 1 dies. The operator replaces it, and then trackers 2 and 3, as docs/runbook.md describes.
The server and the account service learn of trackers 4 to 6, and confirm a withdrawal. Those
trackers are then down for OUTAGE_SECONDS, during which the machine of tracker 1 boots. It is shut
down again. Within 60 s, a new title must get a descriptor, and a withdrawal must bind on both
followers. With --control, tracker 1 stays down.
"""

import json
import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.server import fetch_title_resource
from harness.waiting import poll_until, require_condition, wait_until

# Both exceed the interval at which followers list the members.
DISCOVERY_SECONDS, OUTAGE_SECONDS = 12, 25
TIMEOUT_SECONDS = 60
EXPECTED_STATUSES = {"withdrawn piece": 410, "withdrawn descriptor": 410, "new descriptor": 200}


def check_followers() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    founders = cluster.start_trackers(3)
    cluster.start_followers(1)
    for name in ("film", "trailer"):
        cluster.publish_title(name, 300_000)
    descriptor = cluster.account.wait_for_descriptor("film", server_count=1)
    founders[0].stop_process()
    for founder in founders:
        seed_ids = [tracker.node_id for tracker in cluster.list_running_trackers()]
        replacement = cluster.add_tracker(founder.node_id + 3, seed_ids)
        replacement.start_process()
        replacement.wait_until_ready()
        cluster.run_sowatch("node", "remove", founder.node_id, trackers=[replacement])
        founder.stop_process(signal.SIGTERM)
    members = cluster.selected_trackers = cluster.get_trackers([4, 5, 6])
    time.sleep(DISCOVERY_SECONDS)
    result = cluster.run_sowatch("policy", "withdraw-title", "trailer", "--wait", 30, "--json")
    unconfirmed = json.loads(result.stdout)["unconfirmed_followers"]
    require_condition(not unconfirmed, f"these do not reach the new trackers: {unconfirmed}")

    for tracker in members:
        tracker.stop_process()
    if not IS_CONTROL:
        founders[0].start_process()
        wait_until(founders[0].is_alive, "tracker 1")
    time.sleep(OUTAGE_SECONDS)
    founders[0].stop_process()
    for tracker in members:
        tracker.start_process()
    cluster.wait_until_ready(members)
    cluster.run_sowatch("policy", "withdraw-title", "film", "--wait", 0)
    cluster.publish_title("series", 300_000)

    def fetch_statuses() -> dict[str, int]:
        endpoint = cluster.servers[1].config["listen_address"]
        return {
            "withdrawn piece": fetch_title_resource(endpoint, descriptor, "pieces/0")[0],
            "withdrawn descriptor": cluster.account.fetch_descriptor("film")[0],
            "new descriptor": cluster.account.fetch_descriptor("series")[0],
        }

    is_current = poll_until(lambda: fetch_statuses() == EXPECTED_STATUSES, TIMEOUT_SECONDS, 2)
    return is_current, f"statuses: {fetch_statuses()}; expected {EXPECTED_STATUSES}"


run_test(check_followers, seconds=230, cores=1)
