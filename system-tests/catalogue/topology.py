"""This area's cluster.
"""

from harness.cluster import Cluster
from harness.waiting import log_message


def start_cluster(name="", tracker_count=3, shard_count=6, **options):
    cluster = Cluster(name, shard_count=shard_count, **options)
    cluster.start_trackers(tracker_count)
    return cluster


def log_title_metrics(server):
    metrics = {
        name: value for name, value in server.fetch_metrics().items() if name.endswith("titles")
    }
    log_message(f"{server.name}: {metrics}")
