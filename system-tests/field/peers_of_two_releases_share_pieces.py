"""Viewers of the previous release must use passes and tickets that have a content tag, both to
fetch from a peer of this release and to serve one.

In the variant, the previous release uploads. With --control, both viewers are of this release.
"""

import time

from harness.builds import BUILD, PREVIOUS_RELEASE
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import require_condition
from topology import SMALL_HEAP_OPTIONS, start_cluster

BYTE_COUNT = 20_000_000
REPORT_DELAY_S = 10


def check_peers():
    builds = [BUILD, BUILD if IS_CONTROL else PREVIOUS_RELEASE]
    source_build, reader_build = reversed(builds) if VARIANT else builds
    cluster = start_cluster(java_options=SMALL_HEAP_OPTIONS)
    content = cluster.publish_title("film", BYTE_COUNT)
    cluster.account.wait_for_descriptor("film")
    source = cluster.start_viewer("film", "--local-address", "127.0.1.1", build=source_build)
    require_condition(source.read_file()[1] == content, "the first viewer did not play")
    time.sleep(REPORT_DELAY_S)
    reader = cluster.start_viewer("film", "--local-address", "127.0.1.2", build=reader_build)
    time.sleep(REPORT_DELAY_S)
    is_played = reader.read_file()[1] == content
    peer_bytes = reader.stop_with_statistics()["peer_bytes"]
    return is_played and peer_bytes > 0, f"played: {is_played}; {peer_bytes} bytes from the peer"


run_test(check_peers, seconds=50, variants=("previous",))
