"""This area's cluster: each tracker has TLS, a network namespace and a tmpfs."""

from harness.cluster import Cluster


def create_cluster(**settings):
    return Cluster(
        uses_tls=True,
        has_hosts=True,
        tracker_network="10.77.0",
        disk_mib=256,
        serving_thread_count=1,
        **settings
    )


def find_leader_and_follower(cluster):
    """Returns the control leader, and the other tracker with the highest node id."""
    leader = cluster.wait_for_leader()
    return leader, cluster.trackers[max(set(cluster.trackers) - {leader.node_id})]
