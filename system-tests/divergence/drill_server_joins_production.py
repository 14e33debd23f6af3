"""A drill's server with production's cluster_id stops no viewer, and destroys no file.

The drill withdraws, replaces and deletes a title each. Its server then joins production while
viewers play, and the operator discards its writes. With --control, the drill writes nothing.
"""

import time

from harness.cluster import Cluster
from harness.content import list_title_files
from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until
from topology import BACKUP_FILE, Player, publish_title, start_cluster, start_services

NAMES = ("withdrawn", "replaced", "deleted")
BYTE_COUNT = 70_000_000


def check_playback():
    cluster = start_cluster()
    server = cluster.start_server()
    cluster.start_account_service()
    contents = {name: publish_title(cluster, name, byte_count=BYTE_COUNT) for name in NAMES}
    files = list_title_files(server.content_directory)
    cluster.run_sowatch("backup", BACKUP_FILE)
    second = cluster.start_server(2, copied_titles=["*"])
    wait_until(lambda: list_title_files(second.content_directory) == files, "the copies")
    players = [Player(cluster, name, content) for name, content in contents.items()]
    second.stop_process()
    drill = Cluster("drill-", tracker_network="127.0.11", shard_count=1)
    drill.add_trackers(1)
    drill.found_cluster(BACKUP_FILE)
    second.config["trackers"]["urls"] = [drill.trackers[1].url]
    start_services(second)
    if not IS_CONTROL:
        drill.run_sowatch("title", "delete", "deleted")
        options = ["--replace", "--content-directory", second.content_directory]
        publish_title(drill, "replaced", *options, edition=2)
        drill.run_sowatch("policy", "withdraw-title", "withdrawn")
    time.sleep(8)
    second.stop_process()
    drill.stop_processes()
    second.config["trackers"]["urls"] = [cluster.trackers[1].url]
    start_services(second)
    players += [Player(cluster, name, content) for name, content in contents.items()]
    time.sleep(40)
    cluster.run_sowatch("catalogue", "discard", "--follower", "server-2")
    time.sleep(25)
    failure_counts = [player.count_failures() for player in players]
    listings = [list_title_files(each.content_directory) for each in (server, second)]
    exit_status = cluster.print_status().returncode
    return (
        not any(failure_counts) and listings == [files, files] and exit_status == 0,
        f"failed reads: {failure_counts}; files: {listings}; status exits with {exit_status}",
    )


run_test(check_playback, seconds=200, cores=1)
