"""partial-outage: a tracker that cannot exchange datagrams for a shard must lose that shard, or
`status` must fail.

Three trackers lead two shards each, on a serving thread each. nftables drops the datagrams to the
port of the title's shard on its leader, or in the variant `outbound` all that the tracker sends.
40 s later a new viewer asks another tracker's exchange listener for a list.
With --control, all datagrams to the tracker are dropped.
"""

import time

from harness.cluster import Cluster
from harness.http_client import open_connection
from harness.network import set_firewall
from harness.peers import create_client, get_datagram_endpoint, get_home_shard
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import require_condition
from protocol.client import get_refusal_reason

SHARD_COUNT = 6
OUTAGE_SECONDS = 40


def request_list(cluster, tracker, peer_id, title_id):
    """Returns "list", a refusal's reason or an HTTP status."""
    shard_id = get_home_shard(cluster, title_id)
    viewer = create_client(
        cluster, peer_id, shard_id, "127.0.4.1", title_id=title_id, is_attested=True
    )
    viewer.http_connection = open_connection(tracker.exchange_url, 5)
    reply = viewer.send_once("JOIN", demand=viewer.build_demand(first_piece=0))
    return f"HTTP {viewer.http_status}" if reply is None else get_refusal_reason(reply) or "list"


def check_list():
    cluster = Cluster(shard_count=SHARD_COUNT, serving_thread_count=SHARD_COUNT, has_exchange=True)
    trackers = cluster.start_trackers()
    cluster.start_followers(1)
    cluster.publish_title("film", 300_000)
    title_id = cluster.account.wait_for_descriptor("film", server_count=1)["title"]["id"]
    cluster.wait_until_stable()
    time.sleep(10)
    shard_id = get_home_shard(cluster, title_id)
    leader = cluster.wait_for_leader(f"shard-{shard_id}")
    other = next(tracker for tracker in trackers if tracker is not leader)
    outcome = request_list(cluster, other, 2**50, title_id)
    require_condition(outcome == "list", f"before the outage the viewer gets {outcome}")

    address, port = get_datagram_endpoint(leader, shard_id)
    if IS_CONTROL:
        set_firewall(f"ip daddr {address} meta l4proto udp drop")
    elif VARIANT == "outbound":
        set_firewall(f"ip saddr {address} meta l4proto udp drop")
    else:
        set_firewall(f"ip daddr {address} udp dport {port} drop")
    time.sleep(OUTAGE_SECONDS)
    outcome = request_list(cluster, other, 2**50 + 1, title_id)
    exit_status = cluster.print_status().returncode
    return (
        outcome == "list" or exit_status != 0,
        f"the viewer gets {outcome}; `status` exits with {exit_status}",
    )


run_test(check_list, seconds=90, cores=1, variants=("outbound",))
