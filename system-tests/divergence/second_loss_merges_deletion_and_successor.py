"""merged-forks: an import merges one lost history's deletion with another's replacement, without a
conflict, so the deleted name plays.

The replacement is lost by a first restore. The name is then deleted, and a second restore loses
that too. With --control, there is no second restore.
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
    publish_title(cluster, "film", "--replace", edition=2)
    time.sleep(7)
    server.stop_process()
    restore_trackers(cluster)
    cluster.run_sowatch("title", "delete", "film")
    start_services(server)
    wait_for_report(cluster, "film")
    time.sleep(3)
    if not IS_CONTROL:
        restore_trackers(cluster)
        wait_for_report(cluster, "film")
    conflicts = run_catalogue_command(cluster, "import")["film"]["conflicts"]
    states = [state for _, _, state in cluster.list_titles()]
    return "available" not in states, f"conflicts: {conflicts}; the titles are {states}"


run_test(check_deletion, seconds=60, cores=0.5)
