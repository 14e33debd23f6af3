"""guards-2: the heartbeat of a copier that has turned to HTTPS does not throw in the shard.

With `policy copy-budget` above 0, a peer behind an ordinary NAT (INDEPENDENT_MAPPING) that caches a
title gets a copy_order over UDP, and sends its next heartbeat, with the demand, over HTTPS, as the
SDK does after 1 s without a reply. With --control that heartbeat is a datagram too. Passes if the
heartbeat is acknowledged in the same term.
"""

import time

from harness.http_client import open_connection
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, log_message, require_condition
from protocol.client import list_assignments
from protocol.grants import parse_access_pass
from topology import create_viewer, publish_title, start_cluster

PIECE_COUNT = 64
CONNECTIVITY = {"reachability": "INDEPENDENT_MAPPING"}


def create_peer(cluster, title_name, address):
    peer = create_viewer(cluster, title_name, address)
    peer.set_offer(1, [[peer.title_id, [0, PIECE_COUNT]]], port=9000)
    return peer


def wait_for_copy_order(holder, copier):
    """The holder plays its title and reports the bytes, which funds the budget. A leader orders
    nothing for 60 s.
    """
    lease_ids = []
    for _ in range(120):
        reply = holder.send_exchange(
            "REFRESH",
            demand=holder.build_demand(),
            lease_ids=lease_ids,
            piece_count=1,
            delivered_kibibytes=[2000] * len(lease_ids),
            connectivity=CONNECTIVITY,
        )
        lease_ids = [assignment["lease_id"] for assignment in list_assignments(reply)]
        reply = copier.send_exchange("HEARTBEAT", is_copier=True, connectivity=CONNECTIVITY)
        if order := (reply or {}).get("cache_advice", {}).get("copy_order"):
            return order
        time.sleep(1)
    raise SetupError("no copy_order within 120 s")


def check_copier_heartbeat():
    cluster = start_cluster(shard_count=1, grants_copies=True)
    for name in ("played", "cached"):
        publish_title(cluster, name, PIECE_COUNT, piece_bytes=100_000)
    cluster.run_sowatch("policy", "copy-budget", "25")
    holder = create_peer(cluster, "played", "10.5.0.1")
    copier = create_peer(cluster, "cached", "10.5.0.2")
    log_message(f"copy_order {wait_for_copy_order(holder, copier)}")
    first_term = copier.stamp[0]
    descriptor = cluster.account.wait_for_descriptor(
        "played", credential=copier.credential.format_text()
    )
    copier.access_pass = parse_access_pass(descriptor["access_pass"])
    fields = {
        "is_copier": True,
        "demand": holder.build_demand(is_fallback=True),
        "connectivity": CONNECTIVITY,
    }
    if not IS_CONTROL:
        leader = next(
            tracker for tracker in cluster.trackers.values() if tracker.address == copier.target[0]
        )
        copier.http_connection = open_connection(leader.exchange_url, 10, copier.address)
    reply = copier.send_once("HEARTBEAT", 3, **fields)
    require_condition(
        IS_CONTROL or copier.http_status in (200, 504),
        f"POST /v1/exchange answered {copier.http_status}",
    )
    time.sleep(5)
    holder.send_exchange("HEARTBEAT", connectivity=CONNECTIVITY)
    lines = [
        line for tracker in cluster.trackers.values() for line in tracker.read_log().splitlines()
    ]
    errors = ["\n".join(lines[index:][:3]) for index, line in enumerate(lines) if " ERROR " in line]
    print(*errors, sep="\n")
    is_acknowledged = "acknowledgement" in (reply or {})
    return (
        is_acknowledged and not errors,
        f"the heartbeat was {'' if is_acknowledged else 'not '}acknowledged, trackers logged "
        f"{len(errors)} errors, and the term went from {first_term} to {holder.stamp[0]}; expected "
        "an acknowledgement and no error",
    )


run_test(check_copier_heartbeat, seconds=100)
