"""refused-servers: a shard admits servers after a tracker's replicas have been rebuilt on others.

Four trackers of 2 GiB have 6,000 PIDs, 40,000 titles and 40 shards, which is 30 replicas each.
3,000 modelled servers register with one shard. One tracker is then lost, and the servers register
with another shard, as they would after an absence. With --control, no tracker is lost.
"""

import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until
from planned_fleet import SERVER_COUNT, count_refused_servers, publish_planned_map, register_titles


def count_moves(cluster: Cluster) -> int:
    return sum(each.read_log().count("is now on nodes") for each in cluster.trackers.values())


def check_admission() -> tuple[bool, str]:
    cluster = Cluster(
        java_options={"tracker": "-Xmx2g"}, shard_count=40, replacement_timeout_seconds=20
    )
    trackers = cluster.start_trackers(4)
    publish_planned_map(cluster)
    register_titles(cluster)
    server_ids = range(1, SERVER_COUNT + 1)
    former_count = count_refused_servers(cluster, server_ids, 0)
    if not IS_CONTROL:
        trackers[3].destroy_node()
        wait_until(lambda: count_moves(cluster) >= 30, "the rebuilt replicas", 240, 2)
    time.sleep(10)
    refused_count = count_refused_servers(cluster, server_ids, 1)
    return not former_count + refused_count, (
        f"of {SERVER_COUNT} servers, {former_count} were refused at first,"
        f" and {refused_count} afterwards"
    )


run_test(check_admission, seconds=180, cores=3)
