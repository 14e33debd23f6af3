"""catalogue-16: after its volume was unmounted for 5 s, a server never again reports the intact
titles that were requested meanwhile.

The content directory is a subdirectory of a volume. While that is unmounted, one piece of each
title is requested. After the remount, the titles must be reported again, and open through a second
account service.
With --control, nothing is requested during the 5 s.
"""

import time
from pathlib import Path

from harness.content import write_random_file
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.server import fetch_title_resource
from harness.waiting import log_message
from topology import log_title_metrics, start_cluster

NAMES = [f"film-{index}" for index in range(3)]


def check_titles_after_remount():
    cluster = start_cluster(tracker_count=1, shard_count=1)
    Path("disk").mkdir()
    Path("volume").mkdir()
    run_command("mount --bind disk volume")
    contents = [write_random_file(f"library/{name}", 1_000_000) for name in NAMES]
    cluster.run_sowatch("publish", "--each", "library", "--content-directory", "volume/content")
    cluster.start_server(1, content_directory="volume/content")
    cluster.start_account_service()
    descriptors = [cluster.account.fetch_descriptor(name)[1] for name in NAMES]

    run_command("umount --lazy volume")
    for descriptor in [] if IS_CONTROL else descriptors:
        fetch_title_resource(descriptor["servers"][0]["endpoint"], descriptor, "pieces/0")
    time.sleep(5)
    run_command("mount --bind disk volume")
    time.sleep(60)

    log_title_metrics(cluster.servers[1])
    second_account = cluster.start_account_service()
    failure_count = 0
    for name, expected_content in zip(NAMES, contents):
        content = cluster.read_title(name, account=second_account)
        log_message(f"watch {name}: {'plays' if content == expected_content else content[:200]}")
        failure_count += content != expected_content
    return (
        failure_count == 0,
        f"{failure_count} of {len(NAMES)} intact titles cannot be opened 60 s after the remount",
    )


run_test(check_titles_after_remount, seconds=120, cores=0.5)
