"""control-5: removing all three trackers of a group must finish when three other trackers are
active.

Trackers 1 to 3 are replaced by 4 to 6. The operator starts the new ones, waits until the cluster is
balanced, and runs `node remove ID --wait 0` for 3, 2 and 1. No fault is injected.
On one core the commands are so slow that the removals may not overlap.
With --control, each removal finishes before the next command.
"""

from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until
from topology import create_cluster

TIMEOUT_SECONDS = 90
NEW_IDS = [4, 5, 6]


def list_member_ids(cluster):
    status = cluster.require_status(cluster.get_trackers(NEW_IDS))
    return [node["id"] for node in status["nodes"]]


def check_removal():
    cluster = create_cluster(shard_count=12)
    cluster.start_trackers(3)
    cluster.wait_until_stable([1, 2, 3])
    for node_id in NEW_IDS:
        cluster.add_tracker(node_id, [1, 2, 3]).start_process()
    cluster.wait_until_stable([1, 2, 3, *NEW_IDS])
    for node_id in (3, 2, 1):
        cluster.run_sowatch(
            "node",
            "remove",
            node_id,
            "--wait",
            60 if IS_CONTROL else 0,
            trackers=cluster.get_trackers(NEW_IDS),
        )
    poll_until(lambda: list_member_ids(cluster) == NEW_IDS, TIMEOUT_SECONDS)
    cluster.print_status(cluster.get_trackers(NEW_IDS))
    remaining_ids = [node_id for node_id in list_member_ids(cluster) if node_id not in NEW_IDS]
    return (
        not remaining_ids,
        f"trackers not removed after {TIMEOUT_SECONDS} s: {len(remaining_ids)} of 3",
    )


run_test(check_removal, seconds=110, cores=2)
