"""revived-report: a restore brings back a report that the operator has discarded, and the next
import deletes the title.

A drill's server reports a deletion, and a backup is taken before the discard. After the restore,
no follower has that deletion. With `rollback`, a copy of the disk takes the backup's place. With
--control, it is taken after the discard.
"""

import shutil
import time

from harness.cluster import Cluster
from harness.content import list_title_files
from harness.script import IS_CONTROL, VARIANT, run_test
from topology import (
    BACKUP_FILE,
    publish_title,
    restore_trackers,
    run_catalogue_command,
    start_cluster,
    start_services,
    wait_for_report,
)


def save_state(cluster):
    if VARIANT != "rollback":
        cluster.run_sowatch("backup", BACKUP_FILE)
        return
    tracker = cluster.trackers[1]
    tracker.stop_process()
    shutil.copytree(tracker.data_directory, "old-disk")
    start_services(tracker)


def restore_state(cluster):
    if VARIANT != "rollback":
        restore_trackers(cluster)
        return
    tracker = cluster.trackers[1]
    tracker.destroy_node()
    shutil.copytree("old-disk", tracker.data_directory)
    start_services(tracker)


def check_import():
    cluster = start_cluster()
    server = cluster.start_server()
    publish_title(cluster, "film")
    cluster.run_sowatch("backup", "drill.zip")
    drill = Cluster("drill-", tracker_network="127.0.11", shard_count=1)
    drill.add_trackers(1)
    drill.found_cluster("drill.zip")
    drill_server = drill.start_server(2)
    drill.run_sowatch("title", "delete", "film")
    time.sleep(8)
    drill.stop_processes()
    drill_server.config["trackers"]["urls"] = [cluster.trackers[1].url]
    start_services(drill_server)
    wait_for_report(cluster, "film")
    if not IS_CONTROL:
        save_state(cluster)
    cluster.run_sowatch("catalogue", "discard", "--follower", "server-2")
    if IS_CONTROL:
        save_state(cluster)
    publish_title(cluster, "lost")
    time.sleep(8)
    restore_state(cluster)
    wait_for_report(cluster, "lost", 2)
    run_catalogue_command(cluster, "import")
    time.sleep(12)
    files = list_title_files(server.content_directory)
    return "0.title" in files, f"production has {cluster.list_titles()} and the files {files}"


run_test(check_import, seconds=100, cores=0.5, variants=("rollback",))
