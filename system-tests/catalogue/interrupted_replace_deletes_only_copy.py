"""catalogue-5: after an interrupted `publish --replace`, the name's only playable title is deleted
from every server.

Tracker 1 has just been restarted, so it holds the registration for up to 7 s. The operator
interrupts the waiting command with Ctrl-C. No server ever has the new title, so the name must go on
playing one of the two encodes. `--keep-hours 0` stands for the end of any retention. With
--control, the command is not interrupted.
"""

import signal
import time
from pathlib import Path

from harness.content import list_title_files, write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, wait_until
from topology import start_cluster


def check_title_after_interruption():
    signal.signal(
        signal.SIGINT, signal.default_int_handler
    )  # Child processes must not inherit an ignored SIGINT.
    cluster = start_cluster()
    cluster.start_server(1)
    cluster.start_server(2, copied_titles=["*"])
    cluster.start_account_service()
    contents = [
        write_random_file("first.bin", 3_000_000),
        write_random_file("second.bin", 4_000_000),
    ]
    options = ["--name", "film", "--bitrate", 4]
    cluster.run_sowatch("publish", "first.bin", *options)
    wait_until(lambda: list_title_files("content-2") == ["0.title"], "copy of title 0 on server 2")

    cluster.trackers[1].stop_process(signal.SIGTERM)
    cluster.trackers[1].start_process()
    wait_until(cluster.trackers[1].is_alive, "running tracker 1")
    publisher = cluster.start_sowatch(
        "publish", "second.bin", *options, "--replace", "--keep-hours", 0
    )
    if not IS_CONTROL:
        wait_until(
            lambda: not publisher.is_running() or list(Path("content-1").glob("*.staging")),
            "staging file",
        )
        time.sleep(1.5)
        publisher.stop_process(signal.SIGINT)
    log_message(f"publish --replace: exit status {publisher.wait_for_exit(60).returncode}")
    time.sleep(25)

    content = cluster.read_title("film")
    log_message(f"catalogue: {cluster.list_titles()}")
    log_message(f"watch: {'plays' if content in contents else content[:200]}")
    server_count = sum(bool(list_title_files(f"content-{server_id}")) for server_id in (1, 2))
    return content in contents, f"{server_count} of 2 servers have a file of the name"


run_test(check_title_after_interruption, seconds=110)
