"""This area's cluster: three trackers on loopback, and servers on the addresses that tests choose.
"""

import time
from pathlib import Path

from harness.cluster import Cluster
from harness.content import create_registration
from harness.maps import create_cost_map, create_network_map, write_json
from harness.server import SERVER_PORT
from harness.waiting import wait_until


def start_cluster(shard_count=6, tracker_java_options="-Xms256m -Xmx512m"):
    cluster = Cluster(
        has_exchange=True,
        java_options={"tracker": tracker_java_options, "server": "-Xmx256m"},
        shard_count=shard_count,
        serving_thread_count=2,
    )
    cluster.start_trackers()
    wait_for_stable_leaders(cluster)
    return cluster


def wait_for_stable_leaders(cluster):
    """Waits until the trackers are ready and no leader has moved for 3 s."""

    def fetch_leader_ids():
        status = cluster.require_status()
        return status["are_trackers_ready"] and [
            group.get("leader_id") for group in status["groups"]
        ]

    def is_stable():
        leader_ids = fetch_leader_ids()
        time.sleep(3)
        return leader_ids and leader_ids == fetch_leader_ids()

    cluster.wait_until_ready()
    wait_until(is_stable, "stable leaders", 60)


def push_map(cluster, prefix_by_pid):
    """The cost is 1 inside a PID, 2 inside an ISP and 10 between ISPs."""

    def compute_cost(source, destination):
        if source == destination:
            return 1
        return 2 if source.split(":")[0] == destination.split(":")[0] else 10

    network_map = create_network_map({pid: [prefix] for pid, prefix in prefix_by_pid.items()})
    cluster.run_sowatch(
        "map",
        "push",
        write_json("network-map.json", network_map),
        write_json("cost-map.json", create_cost_map(prefix_by_pid, compute_cost)),
        "--yes",
    )
    time.sleep(2)


def register_title(cluster, name):
    """Registers a title of 2,000 pieces without content, and returns its id."""
    body = create_registration(
        name, byte_count=4_000_000_000, piece_bytes=2_000_000, piece_duration_ms=4000
    )
    return cluster.call_api("POST", "/v1/titles", body)["title"]["id"]


def publish_title(cluster, name):
    """Publishes 8 MB for every server, and returns the title's id."""
    Path("content").mkdir(exist_ok=True)
    cluster.publish_title(name, 8_000_000, "--content-directory", "content")
    return cluster.call_api("GET", f"/v1/titles/{name}")["title"]["id"]


def start_server(cluster, server_id, address, slot_count):
    """Returns before the server is ready."""
    cluster.add_server(
        server_id,
        listen_address=f"{address}:{SERVER_PORT}",
        content_directory="content",
        slot_count=slot_count,
    ).start_process()


def read_tracker_logs(cluster):
    return "".join(tracker.read_log() for tracker in cluster.trackers.values())
