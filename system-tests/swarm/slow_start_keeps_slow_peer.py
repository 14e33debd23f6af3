"""swarm-6: a viewer whose first piece was slow still leaves a slow peer.

The viewer's downlink carries 2 Mbit/s for its first piece and 100 Mbit/s from then on. A peer with
an uplink of 2.5 Mbit/s holds the other pieces of the 4 Mbit/s title, and the server is idle. From
the third piece on, none may be late. With --control, the downlink carries 100 Mbit/s from the
start.
"""

import time

from harness.drivers import ViewerHost, find_events
from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until
from topology import limit_link, publish_title, start_cluster

PLAY_SECONDS = 150


def check_late_pieces():
    cluster = start_cluster()
    publish_title(cluster, "film", 45)
    peer_host, viewer_host = ViewerHost(cluster, "peer"), ViewerHost(cluster, "viewer")
    peer_host.start_viewer("peer", "film", address="10.77.11.1")
    peer_host.download_title("peer", first=1)
    limit_link(1, "ip src 10.77.11.1", 2.5, queue_bytes=24_000)
    time.sleep(8)
    limit_link(2, "ip dst 10.77.10.1", 100 if IS_CONTROL else 2, queue_bytes=48_000)
    viewer_host.start_viewer("viewer", "film", address="10.77.10.1")
    viewer_host.send_command("play", "viewer")
    wait_until(lambda: find_events("read", "viewer"), "the first piece", interval_s=0.1)
    limit_link(2, "ip dst 10.77.10.1", 100)
    time.sleep(PLAY_SECONDS)
    pieces = [piece for piece in find_events("accepted", "viewer") if piece["piece"] >= 2]
    waits = [read["wait_ms"] / 1000 for read in find_events("read", "viewer")]
    server_count = len(find_events("transfer", "viewer", is_server=True, outcome="VERIFIED"))
    print(
        f"waits in s: {[round(wait, 1) for wait in waits]}; pieces from the server: {server_count}"
    )
    late_count = sum(piece["is_late"] for piece in pieces)
    return late_count == 0 and len(pieces) > 0, (
        f"{late_count} of {len(pieces)} pieces were late on a 100 Mbit/s downlink, and the reader "
        f"waited {sum(waits[2:]):.0f} s of {PLAY_SECONDS} s; expected 0 late pieces"
    )


run_test(check_late_pieces, seconds=190)
