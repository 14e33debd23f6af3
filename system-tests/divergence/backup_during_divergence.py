"""A backup that was taken during a divergence is restored, and the lost title is then imported.

With --control, the trackers are restored only once.
"""

import time

from harness.script import IS_CONTROL, run_test
from topology import (
    BACKUP_FILE,
    identify_playback,
    publish_title,
    restore_trackers,
    run_catalogue_command,
    start_cluster,
    wait_for_report,
)


def check_import():
    cluster = start_cluster()
    cluster.start_server()
    account = cluster.start_account_service()
    cluster.run_sowatch("backup", BACKUP_FILE)
    contents = {"the title": publish_title(cluster, "film")}
    account.wait_for_descriptor("film", 1)
    time.sleep(6)
    restore_trackers(cluster)
    wait_for_report(cluster, "film", 2)
    cluster.run_sowatch("backup", "diverged.zip")
    if not IS_CONTROL:
        restore_trackers(cluster, "diverged.zip")
    time.sleep(12)
    names = list(run_catalogue_command(cluster, "import"))
    time.sleep(7)
    played = identify_playback(cluster, "film", contents)
    return (
        names == ["film"] and played == "the title" and cluster.print_status().returncode == 0,
        f"the import lists {names}; a viewer gets {played}",
    )


run_test(check_import, seconds=70, cores=0.5)
