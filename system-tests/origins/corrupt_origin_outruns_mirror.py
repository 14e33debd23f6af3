"""corrupt-origin-wins-search: a bad piece is refetched from another source, and if an origin has
changed, viewers use another origin (docs/origins.md: When something fails).

The first origin's file has changed, and has kept its length. The mirror is intact, and has a round
trip of 600 ms. With --control, the first origin answers 404.
"""

import time

from harness.content import write_random_file
from harness.links import delay_packets
from harness.script import IS_CONTROL, run_test
from hosts import ROOT, Nginx
from scripted_origin import ScriptedOrigin
from single_tracker_cluster import start_single_tracker_cluster

FILE_BYTES, OFFSET, READ_BYTES = 20_000_000, 5_000_000, 100_000
ROUND_TRIP_S = 0.6
TIMEOUT_S = 45


def check_read() -> tuple[bool, str]:
    content = write_random_file(ROOT / "film", FILE_BYTES)
    origin, mirror = ScriptedOrigin("127.0.30.1"), Nginx("127.0.30.2")
    cluster = start_single_tracker_cluster()
    options = ["--mirror", f"{mirror.url}/film", "--bitrate", 4]
    cluster.run_sowatch("publish", f"{origin.url}/film", *options)
    delay_packets(mirror.address, ROUND_TRIP_S)
    if IS_CONTROL:
        origin.root_directory = ROOT / "empty"
    else:
        write_random_file(ROOT / "changed/film", FILE_BYTES)
        origin.root_directory = ROOT / "changed"

    viewer = cluster.start_viewer("film")
    initial_request_count = origin.request_count
    start_time = time.monotonic()
    status, body = viewer.read_range(OFFSET, READ_BYTES, timeout_s=TIMEOUT_S)
    is_read = body == content[OFFSET:][:READ_BYTES]
    return is_read, (
        f"after {time.monotonic() - start_time:.1f} s and"
        f" {origin.request_count - initial_request_count} requests to the faulty origin, the read"
        f" gives status {status}, {'the published bytes' if is_read else body[:300]!r}"
    )


run_test(check_read, seconds=65, cores=1)
