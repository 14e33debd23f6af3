"""foreign-file: `catalogue import FILE` adopts the deletions of a drill with another cluster_id.

The drill is restored from production's backup, and deletes a title. Its server's catalogue file is
then imported into production. With --control, the drill deletes nothing.
"""

import time

from harness.cluster import Cluster
from harness.content import list_title_files
from harness.script import IS_CONTROL, run_test
from topology import BACKUP_FILE, publish_title, start_cluster


def check_import():
    cluster = start_cluster()
    server = cluster.start_server()
    publish_title(cluster, "film")
    cluster.run_sowatch("backup", BACKUP_FILE)
    drill = Cluster("drill-", tracker_network="127.0.11", cluster_id="drill", shard_count=1)
    drill.add_trackers(1)
    drill.found_cluster(BACKUP_FILE)
    drill_server = drill.start_server(2)
    if not IS_CONTROL:
        drill.run_sowatch("title", "delete", "film")
    time.sleep(8)
    drill.stop_processes()
    catalogue_file = drill_server.content_directory / ".catalogue-2.gz"
    cluster.run_sowatch("catalogue", "import", catalogue_file, check=False)
    time.sleep(12)
    files = list_title_files(server.content_directory)
    return files, f"production has {cluster.list_titles()} and the files {files}"


run_test(check_import, seconds=70, cores=0.5)
