"""catalogue-1: a tracker that resumes from a pause executes an abandoned `title delete`, which
deletes a later title.

Tracker 1 is paused. `sowatch title delete film` times out there and succeeds on tracker 2. The
operator publishes new content under the freed name, and it plays. When tracker 1 resumes, the new
title must stay available.
With --control, the pause begins after the deletion.
"""

import signal
import time

from harness.content import list_title_files, write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, log_message, wait_until
from topology import start_cluster


def check_title_after_pause():
    cluster = start_cluster()
    cluster.start_server(1)
    cluster.start_server(2, copied_titles=["*"])
    cluster.start_account_service()
    write_random_file("first.bin", 3_000_000)
    expected_content = write_random_file("second.bin", 4_000_000)
    cluster.run_sowatch("publish", "first.bin", "--name", "film", "--bitrate", 4)
    wait_until(lambda: list_title_files("content-2") == ["0.title"], "copy of title 0 on server 2")

    if not IS_CONTROL:
        cluster.trackers[1].send_signal(signal.SIGSTOP)
    cluster.run_sowatch("title", "delete", "film")
    if IS_CONTROL:
        cluster.trackers[1].send_signal(signal.SIGSTOP)
        time.sleep(30)
    cluster.run_sowatch("publish", "second.bin", "--name", "film", "--bitrate", 4)
    wait_until(lambda: list_title_files("content-2") == ["1.title"], "copy of title 1 on server 2")
    if cluster.read_title("film") != expected_content:
        raise SetupError("title 1 does not play before tracker 1 resumes")
    log_message("title 1 plays, and both servers have 1.title; resuming tracker 1")
    cluster.trackers[1].send_signal(signal.SIGCONT)
    time.sleep(20)

    file_count = sum("1.title" in list_title_files(f"content-{server_id}") for server_id in (1, 2))
    content = cluster.read_title("film")
    log_message(f"catalogue: {cluster.list_titles()}")
    log_message(f"watch: {'plays title 1' if content == expected_content else content[:200]}")
    return (
        file_count == 2 and content == expected_content,
        f"{file_count} of 2 servers still have the new title's file",
    )


run_test(check_title_after_pause, seconds=100)
