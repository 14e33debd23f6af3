"""https-outage: a tracker that receives no datagrams loses its shard, despite HTTPS exchanges.

Three trackers with three shards serve UDP_VIEWER_COUNT (2,000) viewers and 20 servers over UDP.
HTTPS_VIEWER_COUNT (600) more viewers send an exchange every 4 s to the exchange listener of a
healthy tracker, which forwards it. For 70 s, nftables drops every datagram to another tracker. That
tracker must lose its shards within 20 s; the documented time is 3 s, or 13 s with under 100
members. --control has no HTTPS viewers.
"""

import collections
import http.client
import os
import threading
import time

from harness.http_client import open_connection
from harness.network import set_firewall
from harness.peers import create_client, get_home_shard
from harness.script import IS_CONTROL, run_test
from harness.tracker import DATAGRAM_PORT
from harness.waiting import SetupError, log_message
from protocol.client import get_refusal_reason
from protocol.messages import REFUSAL_REASONS
from topology import create_pinned_cluster, list_led_groups, run_status, start_pinned_lab

OUTAGE_START_SECOND, OUTAGE_SECONDS, MAX_TRANSFER_SECONDS = 20, 70, 20
SHARD_COUNT, THREAD_COUNT, INTERVAL_SECONDS = 3, 30, 4


def create_viewer(cluster, index):
    """Returns a viewer without slots."""
    shard_id = index % SHARD_COUNT
    title_id = next(
        title_id for title_id in range(400) if get_home_shard(cluster, title_id) == shard_id
    )
    # The lab's sources have IPv6 addresses, so the token attests one from the documentation prefix.
    # No packet is sent to it.
    address = f"2001:db8:ffff:{index:x}::1"
    return create_client(
        cluster, 2**50 + index, shard_id, address, title_id=title_id, is_attested=True
    )


def send_next_exchange(viewer, has_list):
    """Asks for a new list in every fifth exchange.

    Returns "list", "acknowledgement", a refusal's reason or an HTTP status.
    """
    sequence = viewer.sequence + 1
    purpose = "JOIN" if not has_list else "HEARTBEAT" if sequence % 5 else "REFRESH"
    reply = viewer.send_once(
        purpose,
        demand=viewer.build_demand(first_piece=sequence),
        delivered_kibibytes=[2000] * len(viewer.lease_ids),
    )
    if reply is None:
        return f"HTTP {viewer.http_status}"
    return get_refusal_reason(reply) or ("list" if "list" in reply else "acknowledgement")


def run_viewers(lab, viewers, tracker, outcomes):
    connection, listed_viewers = open_connection(tracker.exchange_url, 3), set()
    for viewer in viewers:
        viewer.http_connection = connection
    while viewers and lab.get_second() < OUTAGE_START_SECOND + OUTAGE_SECONDS:
        for viewer in viewers:
            start_time = time.monotonic()
            try:
                outcome = send_next_exchange(viewer, viewer in listed_viewers)
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                outcome = type(error).__name__
            if outcome == "list":
                listed_viewers.add(viewer)
            elif outcome in REFUSAL_REASONS:
                listed_viewers.discard(viewer)
            outcomes.append((lab.get_second(), viewer.shard_id, outcome))
            time.sleep(max(0, start_time + INTERVAL_SECONDS / len(viewers) - time.monotonic()))


def check_shard_moves():
    end_second = OUTAGE_START_SECOND + OUTAGE_SECONDS
    cluster, _ = create_pinned_cluster("512m", has_exchange=True)
    cluster.found_cluster()
    udp_viewer_count = int(os.environ.get("UDP_VIEWER_COUNT", 2000))
    lab = start_pinned_lab(
        cluster,
        f"warm_up: 30s\nduration: {end_second}s\nviewers: {{count: {udp_viewer_count}}}\n",
        heap="1g",
    )
    lab.wait_until_second(-5)
    isolated_id = next(
        node_id
        for node_id in cluster.trackers
        if "shard-0" in list_led_groups(cluster.trackers[node_id])
    )
    viewer_count = 0 if IS_CONTROL else int(os.environ.get("HTTPS_VIEWER_COUNT", 600))
    viewers, outcomes = [create_viewer(cluster, index) for index in range(viewer_count)], []
    for index in range(THREAD_COUNT):
        threading.Thread(
            target=run_viewers,
            args=(
                lab,
                viewers[index::THREAD_COUNT],
                cluster.trackers[isolated_id % 3 + 1],
                outcomes,
            ),
            daemon=True,
        ).start()
    lab.wait_until_second(OUTAGE_START_SECOND)
    if "shard-0" not in list_led_groups(cluster.trackers[isolated_id]):
        raise SetupError(f"tracker {isolated_id} lost shard 0 before the outage")
    if viewers and not any(outcome == "list" for _, _, outcome in outcomes):
        raise SetupError(
            "no HTTPS viewer got a list: "
            f"{collections.Counter(outcome for _, _, outcome in outcomes)}"
        )
    exchange_rate = sum(second >= OUTAGE_START_SECOND - 5 for second, _, _ in list(outcomes)) / 5
    if exchange_rate < 0.8 * viewer_count / INTERVAL_SECONDS:
        raise SetupError(
            f"expected {viewer_count / INTERVAL_SECONDS:.0f} HTTPS exchanges a second, got "
            f"{exchange_rate:.0f}"
        )
    ports = f"{DATAGRAM_PORT}-{DATAGRAM_PORT + 7}"
    set_firewall(f"ip daddr {cluster.trackers[isolated_id].address} udp dport {ports} drop")
    log_message(f"dropping datagrams to tracker {isolated_id}")
    while lab.get_second() < end_second and "shard-0" in list_led_groups(
        cluster.trackers[isolated_id]
    ):
        time.sleep(0.5)
    retained_seconds = lab.get_second() - OUTAGE_START_SECOND
    lab.wait_for_valid_report()
    for label, start, end in (
        ("before the outage", 5, OUTAGE_START_SECOND),
        ("from 25 s into it", OUTAGE_START_SECOND + 25, end_second),
    ):
        counts = collections.Counter(
            outcome
            for second, shard_id, outcome in outcomes
            if shard_id == 0 and start <= second < end
        )
        print(f"HTTPS viewers of shard 0, {label}: {dict(counts)}")
    print(
        "status exits with",
        run_status(cluster),
        "and is_ready is",
        cluster.trackers[isolated_id].is_ready(),
    )
    return retained_seconds <= MAX_TRANSFER_SECONDS, (
        f"with {udp_viewer_count} UDP and {viewer_count} HTTPS viewers, the tracker kept shard 0 "
        f"for {retained_seconds:.0f} s of a {OUTAGE_SECONDS} s outage"
    )


run_test(check_shard_moves, seconds=150, cores=4)
