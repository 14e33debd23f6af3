"""Protocol clients of a running cluster."""

import functools
from pathlib import Path
from typing import Any

from harness.cluster import KEY_FILE, Cluster
from harness.tracker import DATAGRAM_PORT, Tracker
from protocol.client import Client
from protocol.credentials import Credential
from protocol.encoding import parse_endpoint
from protocol.grants import ActiveKey, issue_access_pass, parse_access_pass, read_active_key
from protocol.routing import rank_shards


def get_datagram_endpoint(tracker: Tracker, shard_id: int) -> list[Any]:
    """The port is right only if the tracker's configuration has a serving_thread_count."""
    thread_count = tracker.config.get("serving_thread_count", 1)
    return [tracker.address, DATAGRAM_PORT + shard_id % thread_count]


def get_shard_count(cluster: Cluster) -> int:
    return int(cluster.tracker_settings["shard_count"])


def get_home_shard(cluster: Cluster, title_id: int) -> int:
    return rank_shards(title_id, get_shard_count(cluster))[0]


@functools.cache
def read_cluster_key() -> ActiveKey:
    """Returns the key that was active at the first call."""
    return read_active_key(Path(KEY_FILE))


def create_client(
    cluster: Cluster,
    peer_id: int,
    shard_id: int,
    address: str = "127.0.0.1",
    is_server: bool = False,
    title_id: int | None = None,
    is_attested: bool = False,
    **options: Any
) -> Client:
    """Returns a client with a credential, and a pass for `title_id`, from the cluster's key.

    The client sends from `address`. With `is_attested`, its credential attests `address` instead.
    """
    active_key = read_cluster_key()
    credential = Credential(
        active_key,
        peer_id,
        is_server,
        address if is_attested else None,
        is_account_issued=not (is_server or is_attested),
    )
    access_pass = None if title_id is None else issue_access_pass(active_key, peer_id, title_id)
    replicas = [get_datagram_endpoint(tracker, shard_id) for tracker in cluster.trackers.values()]
    local_address = "127.0.0.1" if is_attested else address
    return Client(credential, shard_id, replicas, local_address, title_id, access_pass, **options)


def create_descriptor_client(
    credential_text: str, descriptor: Any, address: str, shard_id: int | None = None, **options: Any
) -> Client:
    """Returns a client that has only what an account service gave it. Its shard is by default the
    title's home.
    """
    title_id, directory = descriptor["title"]["id"], descriptor["trackers"]
    if shard_id is None:
        shard_id = rank_shards(title_id, len(directory["shard_replicas"]))[0]
    return Client(
        Credential.parse_text(credential_text),
        shard_id,
        map(parse_endpoint, directory["shard_replicas"][shard_id]),
        address,
        title_id,
        parse_access_pass(descriptor["access_pass"]),
        int(directory["routing_version"]),
        **options
    )
