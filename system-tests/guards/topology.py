"""This area's cluster, which is secured as docs/deployment.md describes. 10.0.0.0/8 is local."""

from harness.cluster import KEY_FILE, Cluster
from harness.network import add_local_addresses
from harness.peers import create_descriptor_client
from protocol.client import RetryLimits

CLIENT_OPTIONS = {
    "limits": RetryLimits(attempt_timeout_seconds=1, attempt_count=6),
    "keeps_leases": False,
}


def create_cluster(shard_count=2):
    """Configures three trackers, but does not start them."""
    add_local_addresses("10.0.0.254/8")
    cluster = Cluster(
        uses_tls=True,
        has_exchange=True,
        tracker_network="10.0.0",
        server_network="10.0.1",
        account_address="10.0.2.1",
        java_options={"tracker": "-Xms128m -Xmx768m"},
        cluster_id="production",
        shard_count=shard_count,
        serving_thread_count=2,
    )
    cluster.add_trackers(3)
    return cluster


def start_cluster(shard_count=2, **account_settings):
    cluster = create_cluster(shard_count)
    cluster.found_cluster()
    cluster.start_followers(1, {"slot_count": 100}, **account_settings)
    return cluster


def are_trackers_ready(cluster):
    return all(tracker.is_ready() for tracker in cluster.trackers.values())


def publish_title(cluster, name, piece_count, bitrate_mbit=4, piece_bytes=2_000_000):
    """Returns the content, once a descriptor names the server."""
    content = cluster.publish_title(
        name, piece_count * piece_bytes, "--bitrate", bitrate_mbit, "--piece-bytes", piece_bytes
    )
    cluster.account.wait_for_descriptor(name, 1, cluster.account.fetch_credential())
    return content


def create_viewer(cluster, title_name, address, shard_id=None, credential=None):
    """Returns a third party's client, by default with a new credential from the account service."""
    credential = credential or cluster.account.fetch_credential()
    descriptor = cluster.account.wait_for_descriptor(title_name, credential=credential)
    return create_descriptor_client(credential, descriptor, address, shard_id, **CLIENT_OPTIONS)


def renew_server_credential(cluster):
    credential_file = cluster.servers[1].directory / "server-1.credential"
    cluster.run_sowatch(
        "token", "server", "--id", 1, "--key-file", KEY_FILE, "--output", credential_file
    )
