"""Playback goes on when the viewer's own cache fills the disk.

The state directory is a 21 MB tmpfs, the cache limit is the default, and the title has 30 MB.
"""

import shutil
import time

from harness.disks import mount_tmpfs
from harness.script import run_test
from harness.viewer import Viewer
from harness.waiting import require_condition
from topology import PIECE_BYTES, publish_title, start_cluster


def read_piece(viewer: Viewer, piece_index: int) -> tuple[int, int]:
    """Returns the status and the byte count. A shorter read would store no piece."""
    status, body = viewer.read_range(piece_index * PIECE_BYTES, PIECE_BYTES)
    return status, len(body)


def check_full_disk() -> tuple[bool, str]:
    cluster = start_cluster()
    publish_title(cluster, "film", 15, 4)
    mount_tmpfs("viewer", 21)
    viewer = cluster.start_viewer("film", name="viewer")
    results, free_byte_counts = [], []
    for piece_index in range(15):
        results.append(read_piece(viewer, piece_index))
        free_byte_counts.append(shutil.disk_usage("viewer").free)
    time.sleep(10)
    results.append(read_piece(viewer, 14))
    require_condition(
        min(free_byte_counts) < 3 * PIECE_BYTES, f"the disk never filled: {free_byte_counts}"
    )
    return (
        set(results) == {(206, PIECE_BYTES)},
        f"pieces 0 to 14, and 14 after 10 s: {results}; least free bytes {min(free_byte_counts)}",
    )


run_test(check_full_disk, seconds=50)
