"""This area's cluster, whose processes run with the optimizing compiler.
"""

from harness.cluster import Cluster
from harness.content import create_registration
from harness.peers import create_client, get_home_shard
from protocol.client import RetryLimits
from protocol.messages import build_server_holdings


def start_cluster(heap="512m", shard_count=2, disk_mib=None):
    cluster = Cluster(
        disk_mib=disk_mib,
        java_options={"tracker": f"-Xms128m -Xmx{heap}", "command": "-Xmx768m"},
        shard_count=shard_count,
        serving_thread_count=1,
    )
    cluster.start_trackers()
    return cluster


def register_title(cluster):
    """Registers "film", and returns its id."""
    registration = create_registration(
        "film", byte_count=300_000_000, piece_bytes=2_000_000, piece_duration_ms=4000
    )
    return cluster.trackers[1].require_response("POST", "/v1/titles", registration)["title"]["id"]


def create_attested_client(cluster, title_id, peer_id, address, is_server=False):
    """Returns a client of the title's shard that keeps no leases."""
    client = create_client(
        cluster,
        peer_id,
        get_home_shard(cluster, title_id),
        address,
        is_server,
        title_id,
        is_attested=True,
        limits=RetryLimits(attempt_timeout_seconds=0.7, attempt_count=5),
        keeps_leases=False,
    )
    client.connectivity = {"reachability": "OPEN"}
    return client


def start_source(cluster, title_id, peer_id, address, is_server=False):
    """Returns once the source is listed. A peer holds the first 100 pieces."""
    source = create_attested_client(cluster, title_id, peer_id, address, is_server)
    source.set_offer(
        100, build_server_holdings(title_id) if is_server else [[title_id, [0, 100]]], port=8000
    )
    source.start_heartbeats(30)
