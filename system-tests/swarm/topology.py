"""This area's cluster. Every address in 10.77.0.0/16 is local.

Trackers receive datagrams on 10.77.0.N, servers are on 10.77.1.N, and viewers on 10.77.10.N and
above.
"""

from harness.cluster import Cluster
from harness.links import limit_packet_size, limit_rate
from harness.network import add_local_addresses
from harness.tracker import DATAGRAM_PORT

JAVA_OPTIONS = {
    "tracker": "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xms32m -Xmx384m",
    "account": "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xms32m -Xmx384m",
    "server": "-XX:+UseSerialGC -Xms32m -Xmx384m",
}
ACCOUNT_HEALTH_ADDRESS = "127.0.0.1:7421"


def start_cluster(tracker_count=1, server_count=1, shard_count=1, **account_settings):
    limit_packet_size(4)
    add_local_addresses("10.77.0.254/16")
    cluster = Cluster(
        server_network="10.77.1",
        java_options=JAVA_OPTIONS,
        shard_count=shard_count,
        serving_thread_count=2,
    )
    for tracker in cluster.add_trackers(tracker_count):
        tracker.config["datagram_address"] = f"10.77.0.{tracker.node_id}:{DATAGRAM_PORT}"
    cluster.found_cluster()
    cluster.start_followers(server_count, health_address=ACCOUNT_HEALTH_ADDRESS, **account_settings)
    return cluster


def publish_title(cluster, name, piece_count, bitrate_mbit=4, piece_bytes=2_000_000):
    cluster.publish_title(
        name, piece_count * piece_bytes, "--bitrate", bitrate_mbit, "--piece-bytes", piece_bytes
    )


def limit_link(class_id, selector, rate_mbit, queue_bytes=128_000):
    limit_rate(class_id, selector, rate_mbit, queue_bytes, burst_bytes=16_384)
