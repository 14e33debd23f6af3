"""This area's cluster: one tracker with one shard, a server and an account service."""

import json
import time

from harness.cluster import Cluster
from harness.links import limit_packet_size

PIECE_BYTES = 2_000_000
JAVA_OPTIONS = dict.fromkeys(
    ("tracker", "server", "account", "viewer"), "-XX:+UseSerialGC -Xms64m -Xmn32m -Xmx1g"
)


def start_cluster():
    limit_packet_size()
    cluster = Cluster(has_exchange=True, java_options=JAVA_OPTIONS, shard_count=1)
    (tracker,) = cluster.start_trackers(1)
    cluster.start_followers(1, exchange_urls=[tracker.exchange_url])
    return cluster


def publish_title(cluster, name, piece_count, bitrate_mbit):
    """Returns the content."""
    content = cluster.publish_title(name, piece_count * PIECE_BYTES, "--bitrate", bitrate_mbit)
    time.sleep(3)  # The server scans its content directory and reports the title.
    return content


def list_candidates(cluster, title, piece_index, address):
    """Returns the sources that `sowatch explain` ranks for a viewer at `address`."""
    result = cluster.run_sowatch("explain", title, address, "--piece", piece_index, "--json")
    return json.loads(result.stdout)["ranking"]["candidates"]
