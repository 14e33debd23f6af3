"""The player's open response survives an outage of more than 60 s.

All packets to the viewer are dropped for 70 s while a player reads the title. The response must
continue after the outage.
"""

import threading
import time

from harness.links import limit_rate, remove_rate_limits
from harness.player import read_body, request_range
from harness.script import run_test
from topology import PIECE_BYTES, publish_title, start_cluster


def check_response_after_outage():
    cluster = start_cluster()
    content = publish_title(cluster, "film", 30, 4)
    viewer = cluster.start_viewer(
        "film", "--local-address", "127.0.1.1", "--slots", "0", name="viewer"
    )
    connection = request_range(viewer, 0)
    response = connection.getresponse()
    received = response.read(PIECE_BYTES)
    limit_rate(1, "ip dst 127.0.1.1", 1, queue_bytes=1)  # No packet fits in the queue.
    start_time = time.monotonic()
    restore_timer = threading.Timer(70, remove_rate_limits)
    restore_timer.start()
    while chunk := response.read(PIECE_BYTES):
        received += chunk
    duration_s = time.monotonic() - start_time
    figure = f"{len(received)} bytes in {duration_s:.0f} s; expected {len(content)} bytes"
    restore_timer.join()
    is_read = read_body(viewer, len(content) - 9, 9) == content[-9:]
    print(f"control, a new request after the outage succeeds: {is_read}")
    return received == content, figure


run_test(check_response_after_outage, seconds=95)
