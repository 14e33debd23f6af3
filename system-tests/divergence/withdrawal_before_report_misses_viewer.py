"""early-withdrawal: a withdrawal between a restore and the followers' reports does not stop the
viewer of a lost edition.

The viewer has that edition in its cache, and the followers restart with the trackers. With
--control, the withdrawal follows their reports.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import read_clock, require_condition
from topology import (
    BACKUP_FILE,
    Player,
    publish_title,
    restore_trackers,
    start_cluster,
    start_services,
    stop_services,
    wait_for_report,
)


def check_withdrawal():
    cluster = start_cluster()
    server, account = cluster.start_server(), cluster.start_account_service()
    publish_title(cluster, "film")
    cluster.run_sowatch("backup", BACKUP_FILE)
    content = publish_title(cluster, "film", "--replace", edition=2, byte_count=100_000_000)
    time.sleep(8)
    account.wait_for_descriptor("film", 1)
    player = Player(cluster, "film", content)
    require_condition(player.viewer.read_file(timeout_s=200)[1] == content, "no edition 2")
    stop_services(server, account)
    restore_trackers(cluster)
    time.sleep(20)
    if not IS_CONTROL:
        cluster.run_sowatch("policy", "withdraw-title", "film", "--wait", 0)
    start_services(server, account)
    wait_for_report(cluster, "film", 2)
    if IS_CONTROL:
        cluster.run_sowatch("policy", "withdraw-title", "film")
    deadline_s = read_clock() + 60
    time.sleep(80)
    late_count = sum(is_correct and start_s > deadline_s for start_s, _, is_correct in player.reads)
    return not late_count, f"{late_count} reads succeed over 60 s after the withdrawal and reports"


run_test(check_withdrawal, seconds=180, cores=1)
