"""catalogue-1: a tracker that resumes from a pause executes an abandoned `publish --replace`, over
a later one.

The admin API uses TLS. Tracker 1 is paused while `publish --replace` copies the second encode, so
its registration times out there and succeeds on tracker 2. A third encode replaces it, and plays.
When tracker 1 resumes, the third encode must remain the name's title. `--keep-hours 0` stands for
the end of any retention.
With --control, the pause begins after the second publish.
"""

import os
import signal
import time
from pathlib import Path

from harness.content import list_title_files, write_random_file
from harness.processes import describe_result
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, wait_until
from topology import start_cluster

OPTIONS = ["--name", "film", "--bitrate", 4, "--replace", "--keep-hours", 0]


def check_title_after_pause():
    cluster = start_cluster(uses_tls=True)
    cluster.start_server(1)
    cluster.start_account_service()
    write_random_file("first.bin", 3_000_000)
    write_random_file("second.bin", 3_000_000)
    os.truncate("second.bin", 300_000_000)
    expected_content = write_random_file("third.bin", 4_000_000)
    cluster.run_sowatch("publish", "first.bin", *OPTIONS)

    publisher = cluster.start_sowatch("publish", "second.bin", *OPTIONS)
    while publisher.is_running() and (IS_CONTROL or not list(Path("content-1").glob("*.staging"))):
        time.sleep(0.005)
    cluster.trackers[1].send_signal(signal.SIGSTOP)
    log_message(f"second encode: {describe_result(publisher.wait_for_exit(120))}")
    cluster.run_sowatch("publish", "third.bin", *OPTIONS)
    wait_until(
        lambda: cluster.read_title("film") == expected_content, "playback of the third encode"
    )
    log_message(
        f"the third encode plays; files: {list_title_files('content-1')}; resuming tracker 1"
    )
    cluster.trackers[1].send_signal(signal.SIGCONT)
    time.sleep(30)

    content = cluster.read_title("film")
    log_message(f"catalogue: {cluster.list_titles()}")
    log_message(
        f"watch: {'plays the third encode' if content == expected_content else content[:200]}"
    )
    return (
        content == expected_content,
        f"{len(list_title_files('content-1'))} title files are left; expected 1",
    )


run_test(check_title_after_pause, seconds=120)
