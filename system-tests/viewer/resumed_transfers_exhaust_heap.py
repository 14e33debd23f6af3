"""viewer-14: repeated attempts at a piece on a throttled link do not exhaust the heap of `watch`.

The title has pieces of 16 MB, the documented maximum, and `watch` has a heap of 256 MB. Its
downlink is throttled to 128 kbit/s for up to 200 s while a player waits, and then restored. With
--control the throttled link has 1 Mbit/s.
"""

import subprocess
import time

from harness.links import limit_rate, remove_rate_limits
from harness.player import read_body, request_range
from harness.script import IS_CONTROL, run_test
from topology import JAVA_OPTIONS, publish_title, start_cluster

PIECE_BYTES = 16_000_000
THROTTLED_MBIT = 1 if IS_CONTROL else 0.128
THROTTLE_DURATION_S = 200


def check_viewer_survives():
    cluster = start_cluster(server_count=2)
    content = publish_title(
        cluster, "film", 2 * PIECE_BYTES, f"--bitrate 1 --piece-bytes {PIECE_BYTES}"
    )
    environment = {"SOWATCH_JAVA_OPTIONS": f"{JAVA_OPTIONS} -Xmx256m"}
    viewer = cluster.start_viewer(
        "film", "--local-address", "127.0.1.1", name="viewer", environment=environment
    )
    read_body(viewer, 0, 1)
    limit_rate(1, "ip dst 127.0.1.1", THROTTLED_MBIT, queue_bytes=int(THROTTLED_MBIT * 50_000))
    offset = PIECE_BYTES - 1
    response = request_range(viewer, offset).getresponse()
    start_time = time.monotonic()
    try:
        exit_status = viewer.popen.wait(THROTTLE_DURATION_S)
    except subprocess.TimeoutExpired:
        remove_rate_limits()
        is_equal = response.read() == content[offset:]
        return (
            is_equal,
            f"watch survived {THROTTLE_DURATION_S} s; the response equals the published file: "
            f"{is_equal}",
        )
    last_line = viewer.read_output().splitlines()[-1]
    return (
        False,
        f"watch exited with {exit_status} after {time.monotonic() - start_time:.0f} s: {last_line}",
    )


run_test(check_viewer_survives, seconds=220, cores=0.5)
