"""mutual-retirement: one cluster must remain after both sides of a partition removed each other.

Tracker 1 is cut off and runs `node recover 2 3`. Trackers 2 and 3 replace it with tracker 4. After
the partition, at most one side may serve. With --control, they do not replace it.
"""

import time

from harness.partitions import Partition
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, wait_until
from topology import create_cluster


def check_clusters() -> tuple[bool, str]:
    cluster = create_cluster(shard_count=1)
    recovered, *majority = cluster.start_trackers()
    replacement = cluster.add_tracker(4, [2, 3])
    partition = Partition([recovered], [*majority, replacement])
    time.sleep(5)
    cluster.run_sowatch("node", "recover", 2, 3, "--accept-data-loss", trackers=[recovered])
    for tracker in (recovered, *majority):
        wait_until(lambda: tracker.fetch_json("/v1/revision"), "a control leader")
    if not IS_CONTROL:
        replacement.start_process()
        replacement.wait_until_ready()
        cluster.run_sowatch("node", "remove", 1, trackers=majority)
    partition.reconnect_trackers()

    def has_one_cluster() -> bool:
        return recovered.is_ready() != any(tracker.is_ready() for tracker in majority)

    is_resolved = poll_until(has_one_cluster, 30)
    ready_ids = [each.node_id for each in cluster.list_running_trackers() if each.is_ready()]
    return bool(is_resolved), f"ready trackers: {ready_ids}"


run_test(check_clusters, seconds=80, cores=2)
