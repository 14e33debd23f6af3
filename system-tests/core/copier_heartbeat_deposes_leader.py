"""core-6: a copier's valid heartbeat does not make the shard's leader throw and step down.

The operator has set `policy copy-budget 25`. A viewer that plays from a server gets an assignment
with a skipped_piece_count on a near peer. It then sends a HEARTBEAT with is_copier and a demand for
a later piece of that peer, and still names the lease. The shard's term must not change. This is
repeated 10 times.

With --control the heartbeat has no is_copier.
"""

import re
import time

from harness.peers import create_client, get_home_shard
from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until
from protocol.client import FIRST_VIEWER_ID, list_assignments
from protocol.messages import build_server_holdings
from topology import push_map, read_tracker_logs, register_title, start_cluster

CADENCE = {
    "piece_bytes": 2_000_000,
    "interval_ms": 4000,
    "start_ms": 4000,
    "downlink_ms": 200,
    "setup_ms": 50,
    "guard_ms": 100,
    "max_lead_seconds": 600,
}
REPETITION_COUNT = 10


def check_leader_term():
    cluster = start_cluster()
    push_map(cluster, {"east:metro:homes": "127.10.0.0/16", "west:metro:servers": "127.11.0.0/16"})
    cluster.run_sowatch("policy", "copy-budget", 25)
    title_id = register_title(cluster, "film")
    shard_id = get_home_shard(cluster, title_id)
    server = create_client(cluster, 1, shard_id, "127.11.0.1", is_server=True)
    server.set_offer(50, build_server_holdings(title_id))
    server.start_heartbeats()
    peer = create_client(cluster, FIRST_VIEWER_ID, shard_id, "127.10.0.1")
    peer.set_offer(8, [[title_id, [30, 200]]])
    peer.start_heartbeats()
    viewer = create_client(cluster, FIRST_VIEWER_ID + 1, shard_id, "127.10.0.2", title_id=title_id)

    def has_skipped_assignment():
        reply = viewer.request_list("REFRESH", cadence=CADENCE)
        return any(assignment["skipped_piece_count"] for assignment in list_assignments(reply))

    term_change_count, started_at = 0, time.monotonic()
    for _ in range(REPETITION_COUNT):
        viewer.lease_ids = []
        wait_until(has_skipped_assignment, "an assignment with a skipped_piece_count", 30, 0.25)
        # Delivered bytes fund the budget for copies.
        viewer.require_acknowledgement(delivered_kibibytes=[2000] * len(viewer.lease_ids))
        term = viewer.stamp[0]
        viewer.send_exchange(
            is_copier=not IS_CONTROL,
            demand={
                "title_id": title_id,
                "first_piece": 100,
                "piece_count": 1,
                "slot_count": 1,
                "cadence": CADENCE,
            },
        )
        term_change_count += viewer.require_acknowledgement()["acknowledgement"]["stamp"][0] != term
    logs = read_tracker_logs(cluster)
    causes = re.findall(r"giving up leadership\n(.*)", logs)
    print(set(causes))
    return not causes, (
        f"{term_change_count} of {REPETITION_COUNT} heartbeats ended the leader's term, with "
        f"{len(causes)} exceptions in {time.monotonic() - started_at:.0f} s"
    )


run_test(check_leader_term, seconds=60)
