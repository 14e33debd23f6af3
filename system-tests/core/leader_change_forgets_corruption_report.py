"""core-5: two accusers ban a corrupt peer, also if the leader changes between their reports.

Viewer 1 gets a lease on the peer and reports CORRUPT, which is acknowledged. The shard's leader is
then restarted with SIGTERM, as docs/runbook.md describes. Viewer 2 gets a lease on the peer and
reports CORRUPT, which is acknowledged too. No later list may name the peer. New viewers ask for 25
s, which outlasts the first backoff.

With --control no tracker is restarted.
"""

import signal
import time

from harness.peers import create_client, get_home_shard
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, wait_until
from protocol.client import FIRST_VIEWER_ID, list_source_ids
from topology import register_title, start_cluster, wait_for_stable_leaders

PEER_ID = FIRST_VIEWER_ID
PROBE_COUNT = 25


def check_ban():
    cluster = start_cluster()
    title_id = register_title(cluster, "film")
    shard_id = get_home_shard(cluster, title_id)
    peer = create_client(cluster, PEER_ID, shard_id, "127.10.0.1")
    peer.set_offer(PROBE_COUNT + 2, [[title_id, [0, 100]]])
    peer.start_heartbeats()
    viewers = [
        create_client(cluster, PEER_ID + index, shard_id, f"127.10.1.{index}", title_id=title_id)
        for index in range(1, PROBE_COUNT + 3)
    ]

    def accuse_peer(viewer):
        wait_until(
            lambda: PEER_ID in list_source_ids(viewer.request_list()),
            "a lease on the peer",
            20,
            0.25,
        )
        reply = viewer.require_acknowledgement(failures=[[PEER_ID, "CORRUPT"]])
        term = reply["acknowledgement"]["stamp"][0]
        print(f"the report of viewer {viewer.peer_id - PEER_ID} is acknowledged in term {term}")
        return term

    first_term = accuse_peer(viewers[0])
    if not IS_CONTROL:
        leader = cluster.wait_for_leader(f"shard-{shard_id}")
        leader.stop_process(signal.SIGTERM)
        leader.start_process()
        wait_for_stable_leaders(cluster)
    if (accuse_peer(viewers[1]) == first_term) != IS_CONTROL:
        raise SetupError("the term must change exactly if the leader is restarted")
    listed_count = 0
    for viewer in viewers[2:]:
        listed_count += PEER_ID in list_source_ids(viewer.request_list())
        time.sleep(1)
    return (
        listed_count == 0,
        f"{listed_count} of {PROBE_COUNT} lists name the peer after two acknowledged reports of "
        "corruption",
    )


run_test(check_ban, seconds=90)
