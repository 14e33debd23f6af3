"""stalled-report: `catalogue import --title NAME` waits for a large report, and adopts NAME
wherever it comes in that report (docs/runbook.md: Diverged catalogue).

All trackers lose 12,000 titles, and the import starts at the account service's first batch. With
--control, it starts after the last one.
"""

import signal
import time

from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition, wait_until
from topology import restore_trackers, start_cluster

RECORD_COUNT, BATCH_SIZE, SELECTED_COUNT = 12_000, 500, 20
POLL_WAIT_SECONDS = 15


def check_import():
    cluster = start_cluster()
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        titles = [create_registration(f"title-{each}") for each in range(start, start + BATCH_SIZE)]
        cluster.call_api("POST", "/v1/catalogue/registrations", {"titles": titles})
    account = cluster.start_account_service()
    time.sleep(POLL_WAIT_SECONDS)
    restore_trackers(cluster, None)

    def count_diverged_titles():
        return cluster.require_status()["catalogue"]["diverged_title_count"]

    minimum_count = RECORD_COUNT if IS_CONTROL else 1
    wait_until(lambda: count_diverged_titles() >= minimum_count, "the report", 120, 0.2)
    # The pause keeps the report incomplete while the command starts.
    account.send_signal(signal.SIGSTOP)
    require_condition(IS_CONTROL or count_diverged_titles() < RECORD_COUNT / 2, "a late pause")
    names = [f"title-{each}" for each in range(0, RECORD_COUNT, RECORD_COUNT // SELECTED_COUNT)]
    command = cluster.start_sowatch("catalogue", "import", *(f"--title={name}" for name in names))
    time.sleep(5)
    account.send_signal(signal.SIGCONT)
    wait_until(lambda: not command.is_running(), "the end of the import", 150)
    imported_count = len(cluster.list_titles())
    return (
        imported_count == SELECTED_COUNT,
        f"{imported_count} of {SELECTED_COUNT} selected titles are imported, and"
        f" {count_diverged_titles()} are diverged; `import` logs {command.read_log()[-200:]!r}",
    )


run_test(check_import, seconds=100, cores=1)
