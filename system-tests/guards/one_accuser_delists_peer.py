"""guards-6: one viewer's repeated failure report cannot keep a healthy peer out of others' lists.

The accuser once had a lease on the peer. Within its rate limit, it alternates between reporting
that peer UNREACHABLE and reporting bytes from a second peer. Another viewer asks for a piece that
only the first peer holds. With --control the accuser reports the failure once. Passes if at least
80% of that viewer's lists name the peer.
"""

import threading
import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until
from topology import create_viewer, publish_title, start_cluster

LIST_COUNT = 100


def run_peer(peer, bounds):
    peer.set_offer(4, [[peer.title_id, bounds]], port=9000)
    while True:
        peer.send_exchange()
        time.sleep(3.5)


def fetch_assignment(client, piece, **fields):
    reply = client.send_exchange("REFRESH", demand=client.build_demand(first_piece=piece), **fields)
    return (reply or {}).get("list", {}).get("assignments", [{}])[0]


def run_accuser(accuser, peer_id):
    lease_ids, failures = [], [[peer_id, "UNREACHABLE"]]
    while True:
        assignment = fetch_assignment(accuser, 1, lease_ids=lease_ids, failures=failures)
        lease_ids = [assignment["lease_id"]] if assignment else []
        accuser.send_exchange(
            "HEARTBEAT", lease_ids=lease_ids, delivered_kibibytes=[100] * len(lease_ids)
        )
        failures = [] if IS_CONTROL else failures
        time.sleep(0.2)


def check_lists():
    cluster = start_cluster()
    publish_title(cluster, "film", 2)
    peer, second_peer, accuser, viewer = [
        create_viewer(cluster, "film", f"10.5.0.{index + 1}") for index in range(4)
    ]
    for source, bounds in ((peer, [0, 1]), (second_peer, [1, 2])):
        threading.Thread(target=run_peer, args=(source, bounds), daemon=True).start()
    wait_until(
        lambda: fetch_assignment(accuser, 0).get("source_id") == peer.peer_id, "lease on the peer"
    )
    threading.Thread(target=run_accuser, args=(accuser, peer.peer_id), daemon=True).start()
    peer_count = 0
    for _ in range(LIST_COUNT):
        time.sleep(0.6)
        peer_count += fetch_assignment(viewer, 0).get("source_id") == peer.peer_id
    return (
        peer_count >= 0.8 * LIST_COUNT,
        f"{peer_count} of {LIST_COUNT} lists of another viewer named the peer in 60 s; expected at "
        "least 80",
    )


run_test(check_lists, seconds=140)
