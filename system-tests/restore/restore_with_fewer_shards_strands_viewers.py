"""restore-7: after a restore with fewer shards, running viewers of the missing shards never get a
source list again.

The runbook says that the shard count may differ, and that no procedure restarts a viewer. Each
playing viewer must get a list from the new trackers.

With --control, the new trackers have the old shard count.
"""

import threading
import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, wait_until
from topology import create_cluster, publish_title, push_generated_map

OLD_SHARD_COUNT = 12
TITLE_NAMES = ["a", "b", "c", "d"]
PIECE_BYTES = 2_000_000
PIECE_COUNT = 20
LIST_TIMEOUT_S = 150


def play_in_loop(viewer):
    piece_index = 0
    while True:
        viewer.read_range(piece_index % PIECE_COUNT * PIECE_BYTES, PIECE_BYTES)
        piece_index += 1
        time.sleep(4)


def read_map_version(viewer):
    """Returns the highest map version of the lists that the viewer has received."""
    path = viewer.state_directory / "map-version"
    return int(path.read_text().split()[0]) if path.exists() else 0


def check_lists_after_restore():
    cluster = create_cluster(shard_count=OLD_SHARD_COUNT)
    trackers = cluster.start_trackers()
    cluster.start_server(1)
    cluster.start_account_service(
        credential_seconds=120
    )  # Viewers renew their descriptors about every 40 s.
    for name in TITLE_NAMES:
        publish_title(cluster, name, byte_count=PIECE_COUNT * PIECE_BYTES)
    push_generated_map(cluster)
    cluster.run_sowatch("backup", "backup.zip")
    viewers = [cluster.start_viewer(name, "--cache-mb", 10) for name in TITLE_NAMES]
    for viewer in viewers:
        threading.Thread(target=play_in_loop, args=(viewer,), daemon=True).start()
    wait_until(
        lambda: all(read_map_version(viewer) == 1 for viewer in viewers), "each viewer's first list"
    )

    cluster.destroy_trackers()
    for tracker in trackers:
        tracker.config["shard_count"] = OLD_SHARD_COUNT if IS_CONTROL else 3
    cluster.found_cluster("backup.zip")
    restore_time = time.monotonic()

    def count_stranded_viewers():
        return sum(read_map_version(viewer) == 1 for viewer in viewers)

    poll_until(lambda: count_stranded_viewers() == 0, LIST_TIMEOUT_S)
    stranded_count = count_stranded_viewers()
    figure = (
        f"{stranded_count} of {len(viewers)} playing viewers have had no list "
        f"{time.monotonic() - restore_time:.0f} s after the restore; expected 0"
    )
    return stranded_count == 0, figure


run_test(check_lists_after_restore, seconds=120)
