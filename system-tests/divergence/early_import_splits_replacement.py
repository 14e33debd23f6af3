"""partial-report: an import that runs while a follower is still reporting calls a replacement a
conflict, although only the lost history has written to the name.

After the backup, 20,000 titles are published and the backup's 100 are replaced. The operator
imports whenever `status` shows a divergence. With --control, the import waits for the whole report.
"""

import json
import time

from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until, wait_until
from topology import BACKUP_FILE, restore_trackers, start_cluster

REPLACED_COUNT, ADDED_COUNT, BATCH_SIZE = 100, 20_000, 500


def register_titles(cluster, names, version="", **fields):
    for start in range(0, len(names), BATCH_SIZE):
        titles = [create_registration(name, version) for name in names[start:][:BATCH_SIZE]]
        cluster.call_api("POST", "/v1/catalogue/registrations", {"titles": titles, **fields})


def check_import():
    cluster = start_cluster()
    tracker = cluster.trackers[1]
    server = cluster.start_server()
    replaced_names = [f"replaced-{number}" for number in range(REPLACED_COUNT)]
    register_titles(cluster, replaced_names)
    cluster.run_sowatch("backup", BACKUP_FILE)
    register_titles(cluster, [f"added-{number}" for number in range(ADDED_COUNT)])
    register_titles(cluster, replaced_names, "2", replaced_retention_seconds=86_400)
    expected_records = tracker.list_records()
    time.sleep(15)
    restore_trackers(cluster)

    def count_diverged_titles():
        return cluster.require_status()["catalogue"]["diverged_title_count"]

    min_count = REPLACED_COUNT + ADDED_COUNT if IS_CONTROL else 1
    wait_until(lambda: count_diverged_titles() >= min_count, "the report", 200)
    conflicts = []
    while poll_until(count_diverged_titles, 15):
        log_message(f"diverged titles: {count_diverged_titles()}")
        titles = json.loads(cluster.run_sowatch("catalogue", "import", "--json").stdout)
        conflicts += [title for title in titles if title["conflicts"]]
    missing_count = len(set(expected_records) - set(tracker.list_records()))
    log_message(f"{conflicts[:1]} {conflicts[-1:]} {server.read_last_log_line()}")
    return (
        not conflicts and not missing_count,
        f"{len(conflicts)} conflicts and {missing_count} missing records, expected none",
    )


run_test(check_import, seconds=150, cores=1)
