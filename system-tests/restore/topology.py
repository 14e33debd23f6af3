"""This area's cluster, and steps that its tests share.
"""

import shutil
import time

from harness.cluster import Cluster
from harness.waiting import SetupError, log_message, wait_until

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
    cluster = create_cluster(shard_count=1, zone="a")
    cluster.start_trackers(5)
    for _ in range(20):
        cluster.wait_until_stable()
        time.sleep(3)
        shard, control = cluster.require_status()["groups"]
        leader = cluster.trackers[control["leader_id"]]
        idle_ids = set(shard["voter_ids"]) - {shard["leader_id"], shard["successor_id"]}
        log_message(f"the control leader is {leader.node_id}; idle in the shard: {idle_ids}")
        if leader.node_id in idle_ids:
            return cluster, leader
        shard_leader = cluster.trackers[shard["leader_id"]]
        if leader is shard_leader or leader.config["zone"] != shard_leader.config["zone"]:
            restarted = leader if leader.config["zone"] == "b" else shard_leader
            restarted.config["zone"] = "a"
        else:
            # A follower in another zone than the shard's leader becomes the successor.
            restarted = cluster.trackers[min(idle_ids)]
            restarted.config["zone"] = "b" if leader.config["zone"] == "a" else "a"
        restarted.stop_process()
        restarted.start_process()
        restarted.wait_until_ready()
    raise SetupError("the control leader was the shard's leader or successor after 20 restarts")


def wait_for_connections(trackers):
    """Waits until each of `trackers` reaches exactly these."""

    def count_reachable_nodes(tracker):
        status = tracker.fetch_json("/v1/status") or {"nodes": []}
        return sum(node["health"] != "unreachable" for node in status["nodes"])

    wait_until(
        lambda: all(count_reachable_nodes(each) == len(trackers) for each in trackers),
        "reconnection",
    )


def restart_with_copy(trackers, source_name, target_name):
    """Copies a directory on each tracker's disk while all are stopped."""
    for tracker in trackers:
        tracker.stop_process()
    for tracker in trackers:
        target = tracker.disk_directory / target_name
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(tracker.disk_directory / source_name, target)
        tracker.start_process()


def publish_title(cluster, name, *options, file_name=None, byte_count=TITLE_BYTES):
    return cluster.publish_title(
        name, byte_count, "--bitrate", 4, *options, file_name=file_name or f"{name}.bin"
    )


def push_generated_map(cluster):
    cluster.run_sowatch("map", "generate", "map", "--seed", 1)
    cluster.run_sowatch("map", "push", "map/network-map.json", "map/cost-map.json")


def is_divergence_reported(cluster, name):
    """Returns whether `status` fails with the divergence, and the API names the title."""
    result = cluster.run_sowatch("status", check=False)
    return (
        result.returncode == DIVERGED_EXIT_STATUS
        and "diverged" in result.stdout
        and name in cluster.require_status()["catalogue"]["diverged_title_names"]
    )
