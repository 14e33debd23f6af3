"""control-6: a tracker that reaches another, current tracker must learn of a withdrawal within 60
s.

A firewall drops the connections that one follower opens to the control leader's replication port.
The leader's own connections to it work, and so does everything between it and the third tracker.
Then a title is withdrawn. After 65 s the follower must not locate the title any more.
With --control, the two trackers are cut off in both directions, which is the more severe fault.
"""

import time

from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.tracker import REPLICATION_PORT
from harness.waiting import log_message, poll_until, wait_until
from topology import create_cluster, find_leader_and_follower

NODE_IDS = [1, 2, 3]
TIMEOUT_SECONDS = 65


def fetch_location_status(tracker):
    return tracker.call_api("GET", "/v1/titles/film/location?address=192.0.2.1")[0]


def check_one_way_cut():
    cluster = create_cluster()
    cluster.start_trackers(len(NODE_IDS))
    cluster.wait_until_stable(NODE_IDS)
    leader, follower = find_leader_and_follower(cluster)
    leader.require_response("POST", "/v1/titles", create_registration("film"))
    wait_until(lambda: fetch_location_status(follower) == 200, "the title on the follower", 10)

    log_message(f"cut tracker {follower.node_id} off from the control leader {leader.node_id}")
    port_filter = "" if IS_CONTROL else f"tcp dport {REPLICATION_PORT}"
    leader.set_firewall(f"ip saddr {follower.address} {port_filter} drop")
    time.sleep(5)
    cluster.run_sowatch("policy", "withdraw-title", "film", trackers=[leader])
    poll_until(lambda: fetch_location_status(follower) in (410, 503), TIMEOUT_SECONDS)

    cluster.print_status([leader])
    statuses = {
        node_id: fetch_location_status(tracker) for node_id, tracker in cluster.trackers.items()
    }
    print(f"status of the withdrawn title's location, by tracker (expected 410): {statuses}")
    print(
        f"tracker {follower.node_id}: /ready {follower.call_api('GET', '/ready')[0]}, a write:",
        follower.call_api("PUT", "/v1/policy/server-price", {"server_price": 3})[0],
    )
    stale_count = sum(status == 200 for status in statuses.values())
    figure = (
        f"trackers that locate a title {TIMEOUT_SECONDS} s after its withdrawal:"
        f" {stale_count} of 3"
    )
    return stale_count == 0, figure


run_test(check_one_way_cut, seconds=50)
