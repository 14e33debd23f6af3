"""An import of 40,000 records restores the whole catalogue and takes no file out of use, while
three followers report and the control leader is killed. With --control, no tracker is killed.
"""

import json
import threading
import time

from harness.content import create_registration, list_title_files, write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until, wait_until
from topology import restore_trackers, start_cluster

FILE_COUNT, RECORD_COUNT, BATCH_SIZE = 3_000, 40_000, 500


def check_import():
    cluster = start_cluster(3)
    cluster.start_followers(2)
    server = cluster.servers[1]
    for number in range(FILE_COUNT):
        write_random_file(f"library/file-{number}", 2_000)
    cluster.run_sowatch("publish", "--each", "library", "--bitrate", 4)
    for start in range(FILE_COUNT, RECORD_COUNT, BATCH_SIZE):
        titles = [create_registration(f"title-{each}") for each in range(start, start + BATCH_SIZE)]
        cluster.call_api("POST", "/v1/catalogue/registrations", {"titles": titles})
    time.sleep(40)
    expected_records = cluster.wait_for_leader().list_records()
    restore_trackers(cluster, None)
    statuses = []

    def fetch_descriptors():
        for number in range(0, 10**9, 7):
            statuses.append(cluster.account.fetch_descriptor(f"file-{number % FILE_COUNT}")[0])
            time.sleep(0.1)

    def count_diverged_titles():
        return cluster.require_status()["catalogue"]["diverged_title_count"]

    threading.Thread(target=fetch_descriptors, daemon=True).start()
    wait_until(lambda: count_diverged_titles() > RECORD_COUNT / 2, "the reports", 300, 2)
    leader = cluster.wait_for_leader()
    if not IS_CONTROL:
        threading.Timer(8, leader.stop_process).start()
    exit_statuses, conflict_count = [], 0
    while poll_until(count_diverged_titles, 20, 2) and len(exit_statuses) < 30:
        log_message(f"diverged titles: {count_diverged_titles()}")
        result = cluster.run_sowatch("catalogue", "import", "--json", check=False)
        log_message(result.stderr)
        exit_statuses.append(result.returncode)
        conflict_count += sum(bool(each["conflicts"]) for each in json.loads(result.stdout or "[]"))
    is_complete = cluster.wait_for_leader().list_records() == expected_records
    file_count = len(list_title_files(server.content_directory))
    is_renamed = any("discarded" in each.read_log() for each in cluster.servers.values())
    refusals = [status for status in statuses if status != 200]
    return (
        is_complete and file_count == FILE_COUNT and not (conflict_count or is_renamed or refusals),
        f"imports exit with {exit_statuses}; complete: {is_complete}; {conflict_count} conflicts;"
        f" {file_count} files; renamed: {is_renamed}; refused {len(refusals)} of {len(statuses)}"
        f" descriptors: {set(refusals)}",
    )


run_test(check_import, seconds=400, cores=2)
