"""catalogue-6: a tracker that starts with an empty disk during an outage makes the account service
answer 404.

All trackers lose power, and titles still open from the account service's cache. Tracker 1 returns
first, with a replaced disk. Until the others return, titles must still open, since the server has
them.
With --control, tracker 1 keeps its disk.
"""

import time

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, log_message, wait_until
from topology import start_cluster

NAMES = [f"film-{index}" for index in range(5)]


def check_titles_during_outage():
    cluster = start_cluster()
    cluster.start_server(1)
    cluster.start_account_service()
    contents = [write_random_file(f"library/{name}", 1_000_000) for name in NAMES]
    cluster.run_sowatch("publish", "--each", "library")
    wait_until(
        lambda: all(cluster.account.fetch_title_id(name) is not None for name in NAMES),
        "descriptors",
    )
    time.sleep(6)
    for tracker in cluster.trackers.values():
        tracker.stop_process()
    time.sleep(5)
    if cluster.read_title(NAMES[0]) != contents[0]:
        raise SetupError(f"{NAMES[0]} does not play without trackers")
    log_message(f"{NAMES[0]} plays without trackers; starting tracker 1")

    if not IS_CONTROL:
        cluster.trackers[1].erase_data()
    cluster.trackers[1].start_process()
    wait_until(cluster.trackers[1].is_alive, "running tracker 1")
    time.sleep(15)
    answers = [cluster.account.fetch_descriptor(name) for name in NAMES]
    content = cluster.read_title(NAMES[0])
    log_message(f"descriptors: {[status for status, _ in answers]}")
    log_message(f"watch: {'plays' if content == contents[0] else content[:200]}")
    cluster.run_sowatch("title", "list", check=False)
    cluster.trackers[1].stop_process()
    log_message(
        "descriptors after tracker 1 has stopped again:"
        f" {[cluster.account.fetch_descriptor(name)[0] for name in NAMES]}"
    )
    refused_count = sum(status != 200 for status, _ in answers)
    return refused_count == 0, f"{refused_count} of {len(NAMES)} titles cannot be opened"


run_test(check_titles_during_outage, seconds=90)
