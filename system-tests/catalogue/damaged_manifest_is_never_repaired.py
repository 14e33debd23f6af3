"""catalogue-13: one flipped bit in a title file's piece hashes is not detected, not repaired, and
not deleted.

The disk flips a bit, so the file's modification time stays. Publishing the title again must repair
it, and `title delete` must remove a second title's file with the same damage.
With --control, the flipped bit is in the content instead.
"""

import os
import time

from harness.content import list_title_files, write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message
from topology import log_title_metrics, start_cluster

FIRST_HASH_OFFSET = 16 + 20


def flip_bit(path, offset):
    status = os.stat(path)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def check_repair_and_deletion():
    cluster = start_cluster(tracker_count=1, shard_count=1)
    contents = [write_random_file(name, 7_000_000) for name in ("repaired", "deleted")]
    for title_id, name in enumerate(("repaired", "deleted")):
        cluster.run_sowatch("publish", name, "--bitrate", 4)
        flip_bit(f"content-1/{title_id}.title", 5_000_000 if IS_CONTROL else FIRST_HASH_OFFSET + 40)
    cluster.start_server(1)
    cluster.start_account_service()
    if not IS_CONTROL:
        log_message(f"watch before the repair: {cluster.read_title('repaired')[:200]}")
    log_title_metrics(cluster.servers[1])

    cluster.run_sowatch("publish", "repaired", "--bitrate", 4, check=False)
    cluster.run_sowatch("title", "delete", "deleted")
    time.sleep(20)
    is_repaired = cluster.read_title("repaired") == contents[0]
    is_deleted = "1.title" not in list_title_files("content-1")
    figure = (
        f"the republished title plays: {is_repaired}; the deleted title's file is gone:"
        f" {is_deleted}"
    )
    return is_repaired and is_deleted, figure


run_test(check_repair_and_deletion, seconds=70, cores=0.5)
