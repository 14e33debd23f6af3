"""Requests that the player has closed do not delay its final seek.

A viewer with a 10 Mbit/s downlink gets 5 range requests, each closed after 200 ms. The next request
must be answered within 4 s.
"""

import contextlib
import time

from harness.links import limit_rate
from harness.player import read_body, request_range
from harness.script import run_test
from topology import PIECE_BYTES, publish_title, start_cluster


def measure_seek(viewer, piece_index):
    start_time = time.monotonic()
    read_body(viewer, piece_index * PIECE_BYTES, 1000)
    return time.monotonic() - start_time


def check_final_seek():
    cluster = start_cluster()
    publish_title(cluster, "film", 40, 4)
    limit_rate(1, "ip dst 127.0.1.1", 10)
    viewer = cluster.start_viewer(
        "film", "--local-address", "127.0.1.1", "--slots", "0", name="viewer"
    )
    read_body(viewer, 0, 1000)
    print(f"control, one seek: {measure_seek(viewer, 5):.1f} s")
    for piece_index in (10, 15, 20, 25, 30):
        with contextlib.closing(request_range(viewer, piece_index * PIECE_BYTES)):
            time.sleep(0.2)
    delay_s = measure_seek(viewer, 35)
    print(f"late_piece_count: {viewer.stop_with_statistics()['late_piece_count']}")
    return delay_s <= 4, f"seek after 5 closed requests: {delay_s:.1f} s; expected at most 4 s"


run_test(check_final_seek, seconds=30)
