"""removal-leaves-one-zone: a removal must not leave every copy of a file in one zone.

Trackers 1 and 2 are in zone a. Tracker 4 replaces tracker 3 in zone b. It gets its replicas, but a
firewall delays its files, and it then restarts. When `node remove 3` ends, a member in zone b must
have every manifest and tree. With --control, tracker 4 does not restart.
"""

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.tracker import ADMIN_PORT
from harness.waiting import poll_until, require_condition, wait_until
from hosts import Nginx
from stored_trees import publish_titles_with_trees

TITLE_COUNT = 20
DOWN_SECONDS = 20


def check_removal() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    trackers = [cluster.add_tracker(i, [1, 2, 3], zone=zone) for i, zone in enumerate("aab", 1)]
    cluster.found_cluster()
    names = [f"title-{index}" for index in range(TITLE_COUNT)]
    publish_titles_with_trees(trackers[0], Nginx("127.0.30.1").url, names)
    cluster.wait_until_ready()
    new_tracker = cluster.add_tracker(4, [1, 2, 3], zone="b")
    partition = cluster.partition_trackers(new_tracker, port=ADMIN_PORT)
    new_tracker.start_process()

    def get_nodes() -> dict[int, dict[str, object]]:
        return {node["id"]: node for node in cluster.require_status(trackers[:2])["nodes"]}

    def is_moved() -> bool:
        groups = cluster.require_status(trackers[:2])["groups"]
        return all(sorted(group["voter_ids"]) == [1, 2, 4] for group in groups)

    wait_until(lambda: 4 in get_nodes(), "the join")
    removal = cluster.start_sowatch("node", "remove", 3, "--wait", 200, trackers=trackers[:2])
    wait_until(is_moved, "the replicas' moves")
    if not IS_CONTROL:
        new_tracker.stop_process()
    if not poll_until(lambda: not removal.is_running(), DOWN_SECONDS):
        partition.reconnect_trackers()
        if not IS_CONTROL:
            new_tracker.start_process()
    require_condition(removal.wait_for_exit().returncode == 0, "node remove failed")
    file_count = len(list(new_tracker.data_directory.glob("metadata/[!.]*")))
    return file_count == 2 * TITLE_COUNT, f"zone b has {file_count} of {2 * TITLE_COUNT} files"


run_test(check_removal, seconds=80, cores=1)
