"""file-withdrawal: `catalogue import FILE` drops a withdrawal that the file has.

A title is withdrawn while only the server knows it. The trackers are restored again, and the
server's catalogue file is imported. With --control, the server reports by itself.
"""

import time

from harness.script import IS_CONTROL, run_test
from topology import (
    BACKUP_FILE,
    publish_title,
    restore_trackers,
    start_cluster,
    start_services,
    wait_for_report,
)


def check_import():
    cluster = start_cluster()
    server = cluster.start_server()
    cluster.run_sowatch("backup", BACKUP_FILE)
    publish_title(cluster, "film")
    time.sleep(7)
    restore_trackers(cluster)
    wait_for_report(cluster, "film")
    cluster.run_sowatch("policy", "withdraw-title", "film")
    time.sleep(3)
    server.stop_process()
    restore_trackers(cluster)
    if IS_CONTROL:
        start_services(server)
        wait_for_report(cluster, "film")
        cluster.run_sowatch("catalogue", "import")
    else:
        cluster.run_sowatch("catalogue", "import", server.content_directory / ".catalogue-1.gz")
        start_services(server)
    time.sleep(10)
    states = [state for _, _, state in cluster.list_titles()]
    return states == ["withdrawn"], f"the title's states are {states}, expected ['withdrawn']"


run_test(check_import, seconds=80, cores=0.5)
