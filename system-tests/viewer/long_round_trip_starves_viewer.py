"""viewer-1: a viewer receives pieces over a path with a round trip of 1 s.

The path has no loss and no rate limit. The title opens, and the documented direct request gets a
piece over the same path in about 15 s. `watch` must deliver the first piece within two read
timeouts. With --control the round trip is 0.8 s.
"""

import time

from harness.links import delay_packets
from harness.player import read_body
from harness.script import IS_CONTROL, run_test
from harness.server import fetch_title_resource
from harness.waiting import SetupError
from topology import publish_title, start_cluster

VIEWER_ADDRESS = "127.0.1.1"
PIECE_BYTES = 2_000_000
ROUND_TRIP_S = 0.8 if IS_CONTROL else 1.0


def fetch_first_piece(descriptor):
    """Fetches piece 0 on the direct path from VIEWER_ADDRESS."""
    endpoint = descriptor["servers"][0]["endpoint"]
    return fetch_title_resource(
        endpoint, descriptor, "pieces/0", timeout_s=60, source_address=VIEWER_ADDRESS
    )[1]


def check_first_piece():
    cluster = start_cluster(server_count=2)
    expected = publish_title(cluster, "film", 5 * PIECE_BYTES, "--bitrate 0.5")[:PIECE_BYTES]
    delay_packets(VIEWER_ADDRESS, ROUND_TRIP_S)
    start_time = time.monotonic()
    if fetch_first_piece(cluster.account.wait_for_descriptor("film", 2)) != expected:
        raise SetupError("a plain HTTPS client cannot fetch piece 0 over the delayed path")
    print(
        "a plain HTTPS client got piece 0 over the same path in "
        f"{time.monotonic() - start_time:.1f} s"
    )
    viewer = cluster.start_viewer("film", "--local-address", VIEWER_ADDRESS, name="viewer")
    start_time = time.monotonic()
    is_delivered = any(read_body(viewer, 0, PIECE_BYTES) == expected for _ in range(2))
    duration_s = time.monotonic() - start_time
    return is_delivered, (
        f"round trip {ROUND_TRIP_S} s: piece 0 was "
        f"{'delivered' if is_delivered else 'not delivered'} after {duration_s:.0f} s; bytes "
        f"received from servers: {viewer.stop_with_statistics()['server_bytes']}"
    )


run_test(check_first_piece, seconds=60, cores=0.5)
