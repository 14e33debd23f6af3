"""Playback goes on when the viewer's own cache fills the disk.

The state directory is a 21 MB tmpfs, the cache limit is the default, and the title has 30 MB.
"""

import contextlib
import time

from harness.disks import mount_tmpfs
from harness.player import request_range
from harness.script import run_test
from topology import PIECE_BYTES, publish_title, start_cluster


def get_status(viewer, piece_index):
    with contextlib.closing(request_range(viewer, piece_index * PIECE_BYTES, 1000)) as connection:
        return connection.getresponse().status


def check_full_disk():
    cluster = start_cluster()
    publish_title(cluster, "film", 15, 4)
    mount_tmpfs("viewer", 21)
    viewer = cluster.start_viewer("film", name="viewer")
    statuses = [get_status(viewer, piece_index) for piece_index in range(15)]
    time.sleep(10)
    retry_status = get_status(viewer, 14)
    return (
        retry_status == 206,
        f"statuses of pieces 0 to 14: {statuses}; retry after 10 s: {retry_status}; expected 206",
    )


run_test(check_full_disk, seconds=50)
