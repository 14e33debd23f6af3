"""catalogue-7: a server's parallel copies fill its disk with partial files, and it then never
completes any title.

A server with `copied_titles: ['*']` has an empty 460 MiB disk. The catalogue has four titles of 180
MB, of which one fits beside the 256 MiB that copying leaves free. The server must copy one of them,
and a title of 1 MB that is published later. With --control, the four are published one at a time
while the server runs.
"""

import os
import shutil
import time
from pathlib import Path

from harness.content import list_title_files, write_random_file
from harness.disks import mount_tmpfs
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until, wait_until
from topology import start_cluster


def check_copies():
    # TLS is slow without the optimizing compiler.
    cluster = start_cluster(
        tracker_count=1, shard_count=1, java_options={"server": "-Xmx512m", "command": "-Xmx512m"}
    )
    cluster.start_server(1)
    mount_tmpfs("content-2", 460)
    if IS_CONTROL:
        cluster.start_server(2, copied_titles=["*"])
    for index in range(4):
        write_random_file(f"film-{index}", 1_000)
        os.truncate(f"film-{index}", 180_000_000)
        cluster.run_sowatch("publish", f"film-{index}", "--bitrate", 5)
        if IS_CONTROL:
            wait_until(lambda: list_title_files("content-2"), "copy of the first title")
    if not IS_CONTROL:
        time.sleep(3)
        cluster.start_server(2, copied_titles=["*"])
    wait_until(lambda: shutil.disk_usage("content-2").used > 170_000_000, "170 MB in content-2")
    time.sleep(30)
    write_random_file("trailer", 1_000_000)
    cluster.run_sowatch("publish", "trailer")
    poll_until(lambda: len(list_title_files("content-2")) >= 2, 90, 1)

    sizes = {path.name: path.stat().st_size for path in sorted(Path("content-2").iterdir())}
    log_message(f"content-2: {sizes}")
    title_count, free_bytes = (
        len(list_title_files("content-2")),
        shutil.disk_usage("content-2").free,
    )
    return (
        title_count >= 2,
        f"{title_count} titles copied, expected at least 2; {free_bytes} bytes free",
    )


run_test(check_copies, seconds=100)
