"""This area's cluster: one tracker with one shard, servers and an account service, on loopback."""

from harness.cluster import Cluster

JAVA_OPTIONS = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData -Xms32m -Xmx512m"


def start_cluster(server_count=1, credential_seconds=3600):
    roles = ("tracker", "server", "account", "viewer")
    cluster = Cluster(
        has_exchange=True, java_options=dict.fromkeys(roles, JAVA_OPTIONS), shard_count=1
    )
    (tracker,) = cluster.start_trackers(1)
    cluster.start_followers(
        server_count,
        {"slot_count": 100},
        credential_seconds=credential_seconds,
        exchange_urls=[tracker.exchange_url],
    )
    return cluster


def publish_title(cluster, name, byte_count, options="--bitrate 4"):
    """Returns the content, once a descriptor names a server."""
    content = cluster.publish_title(name, byte_count, *options.split())
    cluster.account.wait_for_descriptor(name, 1)
    return content
