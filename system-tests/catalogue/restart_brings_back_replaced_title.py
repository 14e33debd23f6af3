"""catalogue-14: while a server restarts, new viewers of a name get the title that was replaced
earlier.

Two servers have the old titles of 12 names, and so far only server 1 has their replacements. Every
name has given its new title. Server 1 is restarted with SIGTERM three times while viewers ask for
descriptors. Each must name the new title, or be refused.
With --control, the server is not restarted.
"""

import collections
import json
import signal
import threading
import time
from pathlib import Path

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, wait_until
from topology import start_cluster

NAMES = [f"film-{index}" for index in range(12)]


def publish_library(cluster, directory, *options):
    for name in NAMES:
        write_random_file(f"{directory}/{name}", 100_000)
    entries = json.loads(
        cluster.run_sowatch("publish", "--each", directory, "--json", *options).stdout
    )
    return {entry["name"]: entry["title"]["id"] for entry in entries}


def check_descriptors_during_restarts():
    cluster = start_cluster()
    cluster.start_server(1)
    cluster.start_account_service()
    publish_library(cluster, "old")
    cluster.start_server(2)
    publish_library(cluster, "old", "--content-directory", "content-2")
    expected_ids = publish_library(cluster, "new", "--replace")
    wait_until(
        lambda: all(cluster.account.fetch_title_id(name) == expected_ids[name] for name in NAMES),
        "new titles",
    )
    time.sleep(10)

    answers = []
    stop_event = threading.Event()

    def poll_descriptors(name):
        while not stop_event.wait(0.2):
            title_id = cluster.account.fetch_title_id(name)
            answers.append(
                "refused"
                if title_id is None
                else "new"
                if title_id == expected_ids[name]
                else "replaced"
            )

    threads = [
        threading.Thread(target=poll_descriptors, args=[name], daemon=True) for name in NAMES
    ]
    for thread in threads:
        thread.start()
    for _ in range(3):
        if not IS_CONTROL:
            cluster.servers[1].stop_process(signal.SIGTERM)
        content = cluster.read_title(NAMES[0])
        descriptions = {
            Path(version, NAMES[0]).read_bytes(): f"the {version} content"
            for version in ("old", "new")
        }
        log_message(f"watch {NAMES[0]}: {descriptions.get(content, content[:200])}")
        if not IS_CONTROL:
            cluster.servers[1].start_process()
            cluster.servers[1].wait_until_ready()
        time.sleep(8)
        log_message(f"descriptors so far: {dict(collections.Counter(answers))}")
    stop_event.set()
    for thread in threads:
        thread.join()
    wrong_count = answers.count("replaced")
    return wrong_count == 0, f"{wrong_count} of {len(answers)} descriptors named a replaced title"


run_test(check_descriptors_during_restarts, seconds=160)
