"""This area's cluster, and steps that its tests share.
"""

import time

from harness.cluster import Cluster
from harness.waiting import SetupError, wait_until

JAVA_OPTIONS = dict.fromkeys(
    ["tracker", "server", "account", "viewer", "command"],
    "-Xms64m -Xmx640m -XX:TieredStopAtLevel=1",
)
TITLE_BYTES = 300_000
DIVERGED_EXIT_STATUS = 3


def create_cluster(name="", shard_count=3, **options):
    return Cluster(
        name, java_options=JAVA_OPTIONS, shard_count=shard_count, serving_thread_count=2, **options
    )


def start_cluster_with_idle_control_leader():
    """Returns a cluster of five trackers and its control leader.

    That tracker is neither the leader nor the successor of the one shard, so after its failure the
    control table's next revision is the operator's write.
    """
    cluster = create_cluster(shard_count=1)
    cluster.add_trackers(5)
    for _ in range(12):
        cluster.found_cluster()
        cluster.wait_until_stable()
        time.sleep(3)
        shard, control = cluster.require_status()["groups"]
        if control["leader_id"] not in (shard["leader_id"], shard["successor_id"]):
            return cluster, cluster.trackers[control["leader_id"]]
        cluster.destroy_trackers()
    raise SetupError("the control leader was the shard's leader or successor in 12 new clusters")


def wait_for_connections(trackers):
    """Waits until each of `trackers` reaches exactly these."""

    def count_reachable_nodes(tracker):
        status = tracker.fetch_json("/v1/status") or {"nodes": []}
        return sum(node["health"] != "unreachable" for node in status["nodes"])

    wait_until(
        lambda: all(count_reachable_nodes(each) == len(trackers) for each in trackers),
        "reconnection",
    )


def publish_title(cluster, name, *options, file_name=None, byte_count=TITLE_BYTES):
    return cluster.publish_title(
        name, byte_count, "--bitrate", 4, *options, file_name=file_name or f"{name}.bin"
    )


def push_generated_map(cluster):
    cluster.run_sowatch("map", "generate", "map", "--seed", 1)
    cluster.run_sowatch("map", "push", "map/network-map.json", "map/cost-map.json")


def has_title_file(server, content):
    """Returns whether a file of any name in the server's content directory holds `content`."""
    return any(
        path.read_bytes().endswith(content) for path in server.content_directory.glob("*.title*")
    )


def is_divergence_reported(cluster, name):
    """Returns whether `status` fails with the divergence, and the API names the title."""
    result = cluster.run_sowatch("status", check=False)
    return (
        result.returncode == DIVERGED_EXIT_STATUS
        and "diverged" in result.stdout
        and name in cluster.require_status()["catalogue"]["diverged_title_names"]
    )
