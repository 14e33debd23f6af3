"""viewer-5: without trackers, a title in small pieces arrives at its bitrate.

The title has 4 Mbit/s and pieces of 250 kB. The tracker is killed, and a player reads as fast as it
can for 40 s on an unlimited link. It must get at least the bitrate. With --control the tracker
keeps running.
"""

import time

from harness.player import request_range
from harness.script import IS_CONTROL, run_test
from topology import publish_title, start_cluster

BITRATE_MBIT = 4
PIECE_BYTES = 250_000
DURATION_S = 40


def check_direct_rate():
    cluster = start_cluster()
    content = publish_title(
        cluster, "film", 60_000_000, f"--bitrate {BITRATE_MBIT} --piece-bytes {PIECE_BYTES}"
    )
    viewer = cluster.start_viewer("film", name="viewer")
    if not IS_CONTROL:
        cluster.trackers[1].stop_process()
    start_time = time.monotonic()
    response = request_range(viewer, 0).getresponse()
    received = bytearray()
    while time.monotonic() < start_time + DURATION_S and (chunk := response.read1(1 << 20)):
        received += chunk
    rate_mbit = len(received) * 8 / (time.monotonic() - start_time) / 1e6
    return (
        content.startswith(received) and rate_mbit >= BITRATE_MBIT,
        f"the player got {len(received)} bytes at {rate_mbit:.2f} Mbit/s; expected at least "
        f"{BITRATE_MBIT} Mbit/s",
    )


run_test(check_direct_rate, seconds=30)
