"""write-id-limit: a title that was published into 16 more content directories stops after a
restore, and is not imported, although only the lost history has written to its name.

The backup has an earlier, deleted title of that name. With --control, 2 directories are filled.
"""

import time
from pathlib import Path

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
    publish_title(cluster, "film")
    cluster.run_sowatch("title", "delete", "film")
    cluster.run_sowatch("backup", BACKUP_FILE)
    contents = {"edition 2": publish_title(cluster, "film", edition=2)}
    for number in range(2 if IS_CONTROL else 16):
        Path(f"site-{number}").mkdir()
        publish_title(cluster, "film", "--content-directory", f"site-{number}", edition=2)
    time.sleep(7)
    account.wait_for_descriptor("film", 1)
    restore_trackers(cluster)
    wait_for_report(cluster, "film", 2)
    time.sleep(7)
    results = [identify_playback(cluster, "film", contents)]
    conflicts = run_catalogue_command(cluster, "import")["film"]["conflicts"]
    time.sleep(8)
    results.append(identify_playback(cluster, "film", contents))
    return (
        results == ["edition 2"] * 2,
        f"conflicts: {conflicts}; before and after the import, a viewer gets {results}",
    )


run_test(check_import, seconds=110, cores=0.5)
