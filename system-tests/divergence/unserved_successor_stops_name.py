"""unserved-successor: a lost replacement whose file no server has had stops its name.

The replacement is published to a staging directory, so new viewers still get the first edition.
With --control, the trackers lose nothing.
"""

import time
from pathlib import Path

from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from topology import (
    BACKUP_FILE,
    identify_playback,
    publish_title,
    restore_trackers,
    run_catalogue_command,
    start_cluster,
    wait_for_report,
)


def check_playback():
    cluster = start_cluster()
    cluster.start_server()
    cluster.start_account_service()
    contents = {"edition 1": publish_title(cluster, "film")}
    cluster.run_sowatch("backup", BACKUP_FILE)
    Path("staging").mkdir()
    publish_title(cluster, "film", "--replace", "--content-directory", "staging", edition=2)
    time.sleep(8)
    require_condition(identify_playback(cluster, "film", contents) == "edition 1", "no playback")
    if not IS_CONTROL:
        restore_trackers(cluster)
        wait_for_report(cluster, "film", 2)
    time.sleep(10)
    results = [identify_playback(cluster, "film", contents)]
    run_catalogue_command(cluster, "import")
    time.sleep(10)
    results.append(identify_playback(cluster, "film", contents))
    return results == ["edition 1"] * 2, f"before and after the import, a viewer gets {results}"


run_test(check_playback, seconds=90, cores=0.5)
