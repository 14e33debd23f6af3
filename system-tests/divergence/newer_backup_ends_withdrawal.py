"""second-restore: the withdrawal of a diverged title is lost, unreported, by a restore from a
backup that has the title.

The operator restores an old backup, withdraws a title that it lacks, and then restores a newer
one. With --control, the second restore is from the old backup too.
"""

import time

from harness.script import IS_CONTROL, run_test
from topology import (
    BACKUP_FILE,
    identify_playback,
    publish_title,
    restore_trackers,
    start_cluster,
    wait_for_report,
)


def check_withdrawal():
    cluster = start_cluster()
    cluster.start_server()
    account = cluster.start_account_service()
    cluster.run_sowatch("backup", BACKUP_FILE)
    contents = {"the title": publish_title(cluster, "film")}
    cluster.run_sowatch("backup", "newer.zip")
    account.wait_for_descriptor("film", 1)
    time.sleep(6)
    restore_trackers(cluster)
    wait_for_report(cluster, "film", 2)
    cluster.run_sowatch("policy", "withdraw-title", "film")
    restore_trackers(cluster, BACKUP_FILE if IS_CONTROL else "newer.zip")
    time.sleep(15)
    exit_status = cluster.print_status().returncode
    played = identify_playback(cluster, "film", contents)
    return played != "the title", f"status exits with {exit_status}; a new viewer gets: {played}"


run_test(check_withdrawal, seconds=80, cores=0.5)
