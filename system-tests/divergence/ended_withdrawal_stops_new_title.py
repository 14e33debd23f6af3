"""ended-withdrawal: a restore stops a title that has never been withdrawn, because the backup has
the withdrawal of an earlier title of its name.

After the backup, the withdrawn title is deleted, and another is published under its name. With
--control, the first title is not withdrawn.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from topology import (
    BACKUP_FILE,
    identify_playback,
    publish_title,
    restore_trackers,
    start_cluster,
    wait_for_report,
)


def check_playback():
    cluster = start_cluster()
    cluster.start_server()
    account = cluster.start_account_service()
    publish_title(cluster, "film")
    if not IS_CONTROL:
        cluster.run_sowatch("policy", "withdraw-title", "film")
    cluster.run_sowatch("backup", BACKUP_FILE)
    cluster.run_sowatch("title", "delete", "film")
    contents = {"edition 2": publish_title(cluster, "film", edition=2)}
    time.sleep(8)
    account.wait_for_descriptor("film", 1)
    require_condition(identify_playback(cluster, "film", contents) == "edition 2", "no playback")
    restore_trackers(cluster)
    wait_for_report(cluster, "film", 2)
    played = identify_playback(cluster, "film", contents)
    return played == "edition 2", f"a new viewer gets {played}, expected edition 2"


run_test(check_playback, seconds=60, cores=0.5)
