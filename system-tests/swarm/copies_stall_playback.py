"""swarm-9: copies make no piece of the playing title late on a slow downlink.

Three viewers with setCopyBytesPerHour play a 4 Mbit/s title on 6 Mbit/s downlinks, and the operator
allows copies. One peer holds a second title, which others watch. No piece of the playing title may
be late. With --control, the viewers allow no copies.
"""

import time

from harness.drivers import ViewerHost, find_events
from harness.peers import get_home_shard
from harness.script import IS_CONTROL, run_test
from topology import limit_link, publish_title, start_cluster

VIEWERS = [f"viewer{index}" for index in range(1, 4)]
PLAY_SECONDS = 220


def check_late_pieces():
    cluster = start_cluster(shard_count=2, grants_copies=True)
    cluster.run_sowatch("policy", "copy-budget", "25")
    publish_title(cluster, "film", 60)
    title_id = 1
    # A viewer copies only from another shard.
    while get_home_shard(cluster, title_id) == get_home_shard(cluster, 0):
        publish_title(cluster, f"unused{title_id}", 1)
        title_id += 1
    publish_title(cluster, "rare", 64)
    others, host = ViewerHost(cluster, "others"), ViewerHost(cluster)
    others.start_viewer("holder", "rare", address="10.77.11.1", slots=16)
    others.download_title("holder")
    for index in range(1, 9):
        others.start_viewer(
            f"watcher{index}", "rare", address=f"10.77.12.{index}", slots=0, cache_mb=20
        )
        others.send_command("play", f"watcher{index}")
    for index, viewer in enumerate(VIEWERS, 1):
        limit_link(index, f"ip dst 10.77.10.{index}", 6, queue_bytes=64_000)
        host.start_viewer(
            viewer, "film", address=f"10.77.10.{index}", copy_mb=0 if IS_CONTROL else 2000
        )
        host.send_command("play", viewer)
    time.sleep(PLAY_SECONDS)
    for viewer in VIEWERS:
        waits = [read["wait_ms"] / 1000 for read in find_events("read", viewer)[1:]]
        print(
            f"{viewer}: {len(find_events('transfer_start', viewer, is_copy=True))} copy transfers,",
            f"{len(find_events('accepted', viewer, is_late=True))} late pieces, {sum(waits):.0f} s "
            "of waits,",
            f"the longest {max(waits):.1f} s",
        )
    pieces = [piece for viewer in VIEWERS for piece in find_events("accepted", viewer)]
    late_count = sum(piece["is_late"] for piece in pieces)
    return (
        late_count == 0,
        f"{late_count} of {len(pieces)} pieces of the playing title were late; expected 0",
    )


run_test(check_late_pieces, seconds=260, cores=2)
