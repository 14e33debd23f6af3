"""first-version: while the catalogue is diverged, a name gives a lost title in place of the one
that was published after the loss.

A name is published and replaced after the backup. After the restore, and before the followers
return, a third edition is published. With --control, the lost history has no replacement.
"""

import time

from harness.script import IS_CONTROL, run_test
from topology import (
    BACKUP_FILE,
    identify_playback,
    publish_title,
    restore_trackers,
    start_cluster,
    start_services,
    stop_services,
    wait_for_report,
)


def check_latest_edition():
    cluster = start_cluster()
    server, account = cluster.start_server(), cluster.start_account_service()
    cluster.run_sowatch("backup", BACKUP_FILE)
    contents = {"edition 1": publish_title(cluster, "film")}
    if not IS_CONTROL:
        contents["edition 2"] = publish_title(cluster, "film", "--replace", edition=2)
    time.sleep(8)
    account.wait_for_descriptor("film", 1)
    stop_services(server, account)
    restore_trackers(cluster)
    contents["edition 3"] = publish_title(cluster, "film", edition=3)
    start_services(server, account)
    wait_for_report(cluster, "film", 2)
    played = identify_playback(cluster, "film", contents)
    return played == "edition 3", f"a new viewer plays {played}, expected edition 3"


run_test(check_latest_edition, seconds=60, cores=0.5)
