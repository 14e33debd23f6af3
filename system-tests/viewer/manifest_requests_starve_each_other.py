"""viewer-3: a title with a large manifest and many servers opens on a slow downlink.

The manifest has 1.9 MB, as for 15 GB of renditions in pieces of 250 kB; the title here has as many,
smaller pieces. The downlink has 2 Mbit/s, so one download takes 8 s. The downloads from the 10
healthy servers must not starve each other. With --control there is one server.
"""

import time

from harness.links import limit_rate
from harness.script import IS_CONTROL, run_test
from topology import publish_title, start_cluster

SERVER_COUNT = 1 if IS_CONTROL else 10
PIECE_COUNT = 60_000
PIECE_BYTES = 1_000
ATTEMPT_COUNT = 3


def check_title_opens():
    cluster = start_cluster(server_count=SERVER_COUNT)
    publish_title(
        cluster, "film", PIECE_COUNT * PIECE_BYTES, f"--bitrate 0.5 --piece-bytes {PIECE_BYTES}"
    )
    cluster.account.wait_for_descriptor("film", SERVER_COUNT)
    limit_rate(1, "ip dst 127.0.1.1", 2)
    failure_count = 0
    for attempt in range(ATTEMPT_COUNT):
        start_time = time.monotonic()
        viewer = cluster.start_viewer(
            "film", "--local-address", "127.0.1.1", name=f"viewer-{attempt}"
        )
        if viewer.url:
            viewer.stop_with_statistics()
            print(f"opened after {time.monotonic() - start_time:.0f} s")
        else:
            failure_count += 1
            print(
                f"failed after {time.monotonic() - start_time:.0f} s: {viewer.read_last_log_line()}"
            )
    return (
        failure_count == 0,
        f"{failure_count} of {ATTEMPT_COUNT} opens failed beside {SERVER_COUNT} healthy servers; "
        "expected 0",
    )


run_test(check_title_opens, seconds=80)
