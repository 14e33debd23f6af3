"""restore-9: `cluster init --from` must accept a copy of control-table.gz that was taken while the
tracker was appending to it.

The file is meant to be copied at any time, and a tracker loads such a copy up to its last whole
gzip member. The script copies the file in a loop while titles are registered, and restores the
first copy that ends inside a member, or else the last copy.

With --control, it restores the last copy, which is taken after the registrations.
"""

import gzip
import threading
import time
from pathlib import Path

from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from topology import create_cluster

BATCH_COUNT = 80
BATCH_SIZE = 500


def register_titles(tracker):
    for batch_index in range(BATCH_COUNT):
        names = [f"film{batch_index}-{index}" for index in range(BATCH_SIZE)]
        titles = [
            create_registration(
                name, byte_count=1_000, piece_bytes=2_000_000, piece_duration_ms=4_000
            )
            for name in names
        ]
        tracker.call_api("POST", "/v1/catalogue/registrations", {"titles": titles})
    time.sleep(3)


def is_truncated(content):
    try:
        gzip.decompress(content)
    except (EOFError, OSError):
        return True
    return False


def check_restore_of_copy():
    cluster = create_cluster()
    trackers = cluster.start_trackers()
    writer = threading.Thread(target=register_titles, args=(trackers[0],))
    writer.start()
    copies_by_length = {}
    copy_count = 0
    while writer.is_alive():
        content = (trackers[1].data_directory / "control-table.gz").read_bytes()
        copies_by_length.setdefault(len(content), content)
        copy_count += 1
    truncated_copies = list(filter(is_truncated, copies_by_length.values()))
    Path("backup/maps").mkdir(parents=True)
    selected_copy = truncated_copies[0] if truncated_copies and not IS_CONTROL else content
    Path("backup/control-table.gz").write_bytes(selected_copy)

    cluster.destroy_trackers()
    for tracker in trackers:
        tracker.start_process()
    exit_status = cluster.run_init("backup", check=False).returncode
    figure = (
        f"{len(truncated_copies)} of {copy_count} copies end inside a gzip member; "
        f"the restore exited with {exit_status}, expected 0"
    )
    return exit_status == 0, figure


run_test(check_restore_of_copy, seconds=160)
