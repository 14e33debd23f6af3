"""A tracker on the wildcard address replies from its public_address.

The tracker's host has 10.0.0.1 and 10.0.0.10, and public_address is the second. The viewer's
stateful firewall admits only replies, as a NAT does. With --control the tracker binds 10.0.0.10.
"""

from harness.cluster import Cluster
from harness.network import Host
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.tracker import DATAGRAM_PORT
from topology import JAVA_OPTIONS, PIECE_BYTES, publish_title


def start_deployment():
    """Returns the cluster, and the viewer's host at 10.0.0.2."""
    host = Host("cluster0")
    host.run_command("ip address add 10.0.0.2/24 dev eth0")
    for address in ("10.0.0.1", "10.0.0.10"):
        run_command(f"ip address add {address}/24 dev cluster0")
    cluster = Cluster(
        uses_tls=True,
        server_network="10.0.0",
        account_address="10.0.0.1",
        java_options=JAVA_OPTIONS,
        shard_count=1,
        datagram_address=f"{'10.0.0.10' if IS_CONTROL else '0.0.0.0'}:{DATAGRAM_PORT}",
        public_address=f"10.0.0.10:{DATAGRAM_PORT}",
    )
    cluster.start_trackers(1)
    cluster.start_followers(1)
    publish_title(cluster, "film", 40, 4)
    return cluster, host


def check_reply_address():
    cluster, host = start_deployment()
    host.set_firewall(
        "iifname eth0 ct state established,related accept",
        "iifname eth0 ip saddr 10.0.0.1 meta l4proto udp counter drop",
    )
    viewer = cluster.start_viewer("film", prefix=host.prefix)
    host.run_command(
        f"curl --silent --fail --max-time 100 --range 0-{8 * PIECE_BYTES - 1} --output received "
        f"{viewer.get_url()}"
    )
    statistics = viewer.stop_with_statistics()
    dropped_count = int(host.run_command("nft list ruleset").split("packets ")[1].split()[0])
    print(
        f"bytes without an assignment: {statistics['direct_bytes']} of {statistics['server_bytes']}"
    )
    return (
        dropped_count == 0,
        f"the firewall dropped {dropped_count} replies from 10.0.0.1; expected 0",
    )


run_test(check_reply_address, seconds=40)
