"""replaced-deletion: a lost deletion of a name whose title had been replaced is neither named in
`status` nor kept by an import with a conflict.

The conflict comes from repeating the library's publication before the server returns. Server 2 is
added after the restore. With --control, the title is deleted without a replacement.
"""

import time

from harness.script import IS_CONTROL, run_test
from topology import (
    BACKUP_FILE,
    publish_title,
    restore_trackers,
    run_catalogue_command,
    start_cluster,
    start_services,
    wait_for_report,
)


def check_deletion():
    cluster = start_cluster()
    server = cluster.start_server()
    publish_title(cluster, "film")
    cluster.run_sowatch("backup", BACKUP_FILE)
    if not IS_CONTROL:
        publish_title(cluster, "film", "--replace", edition=2)
    cluster.run_sowatch("title", "delete", "film")
    time.sleep(8)
    server.stop_process()
    restore_trackers(cluster)
    second = cluster.start_server(2)
    publish_title(cluster, "film", "--content-directory", second.content_directory)
    start_services(server)
    wait_for_report(cluster, "film")
    is_named = "server-2 has not confirmed" in cluster.print_status().stdout
    run_catalogue_command(cluster, "import")
    states = [state for _, _, state in cluster.list_titles()]
    return (
        is_named and states == ["withdrawn"],
        f"status names server 2: {is_named}; after the import the title is {states}",
    )


run_test(check_deletion, seconds=60, cores=0.5)
