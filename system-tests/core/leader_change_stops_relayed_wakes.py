"""dormant-relay-lost: a dormant peer is woken for a relayed path, also after a change of leader.

A peer behind a NAT has a title cached, and is dormant in that title's shard. A viewer behind a
symmetric NAT can reach it only through a relay. The shard's leader is restarted with SIGTERM, as
docs/runbook.md describes. The viewer then plays from a distant server for 40 s, and the replies to
the holder's heartbeats in its other shard must name the title's shard in `cache_advice`.

In the variant dormant_relay the holder is awake, and the only relay is dormant and must be woken.
With --control no tracker is restarted.
"""

import signal
import time

from harness.peers import create_client, get_home_shard
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import poll_until, require_condition
from protocol.client import FIRST_VIEWER_ID, list_source_ids
from protocol.messages import build_server_holdings
from relay_clients import (
    create_holder,
    create_relay_client,
    create_restricted_viewer,
    register_relay,
)
from topology import push_map, register_title, start_cluster

RELAY_ID, HOLDER_ID, VIEWER_ID = range(FIRST_VIEWER_ID, FIRST_VIEWER_ID + 3)
SERVER_ID = 1
OTHER_TITLE_ID = 999
TIMEOUT_SECONDS = 40


def check_wake() -> tuple[bool, str]:
    cluster = start_cluster(2)
    push_map(cluster, {"east:metro:homes": "127.10.0.0/16", "west:metro:servers": "127.11.0.0/16"})
    title_id = register_title(cluster, "film")
    shard_id = get_home_shard(cluster, title_id)
    server = create_client(cluster, SERVER_ID, shard_id, "127.11.0.1", is_server=True)
    server.set_offer(50, build_server_holdings(title_id))
    server.start_heartbeats()
    if VARIANT == "dormant_relay":
        create_holder(cluster, HOLDER_ID, shard_id, "127.10.0.2", 4, title_id).start_heartbeats()
        dormant = create_relay_client(cluster, RELAY_ID, shard_id, "127.10.0.1", "OPEN")
        dormant.connectivity["relay_slot_count"] = 4
        dormant.set_offer(0, [[OTHER_TITLE_ID, [0, 100]]])
    else:
        register_relay(cluster, RELAY_ID, shard_id, "127.10.0.1", 4, 4)
        dormant = create_holder(cluster, HOLDER_ID, shard_id, "127.10.0.2", 0, title_id)
    for _ in range(3):
        reply = dormant.require_acknowledgement(wake_shard_id=1 - shard_id)
    require_condition(reply["acknowledgement"]["demand_weight"] == 0, "the peer is not dormant")
    primary = create_holder(
        cluster, dormant.peer_id, 1 - shard_id, dormant.address, 4, OTHER_TITLE_ID + 1
    )
    if not IS_CONTROL:
        leader = cluster.wait_for_leader(f"shard-{shard_id}")
        leader.stop_process(signal.SIGTERM)
        leader.start_process()
        cluster.wait_until_stable()
    primary.require_acknowledgement()
    viewer = create_restricted_viewer(cluster, VIEWER_ID, shard_id, "127.10.1.1", title_id)
    source_ids = set()

    def is_woken() -> bool:
        source_ids.update(list_source_ids(viewer.request_list()))
        advice = primary.require_acknowledgement().get("cache_advice") or {}
        return advice.get("wake_shard_id") == shard_id

    start_time = time.monotonic()
    is_passed = poll_until(is_woken, TIMEOUT_SECONDS, 1)
    require_condition(source_ids == {SERVER_ID}, f"the viewer's sources are {source_ids}")
    return is_passed, f"woken: {is_passed}, after {time.monotonic() - start_time:.0f} s"


run_test(check_wake, seconds=90, variants=("dormant_relay",))
