"""core-4: a few viewers that set is_retry do not make nearly idle trackers refuse joins.

3,000 viewers of `sowatch lab run` send each of three trackers about 250 exchanges a second. 12 more
viewer ids then each send every shard a REFRESH with is_retry every 0.8 s, a sixteenth of the rate
limit. No datagram is lost. New viewers must still get lists.

With --control the same exchanges are sent without is_retry.
"""

import threading
import time

from harness.peers import create_client, get_shard_count
from harness.script import IS_CONTROL, run_test
from protocol.client import FIRST_VIEWER_ID
from background_load import JoinProbe, start_background_load
from topology import start_cluster

SENDER_COUNT = 12


def send_refreshes(viewer, is_retry):
    demand = {
        "title_id": viewer.title_id,
        "first_piece": 0,
        "piece_count": 1,
        "slot_count": 1,
        "is_fallback": True,
    }
    while True:
        viewer.send_exchange("REFRESH", demand=demand, is_retry=is_retry)
        time.sleep(0.8)


def check_joins():
    cluster = start_cluster()
    start_background_load(cluster, 3000)
    probe = JoinProbe(cluster)
    probe.require_baseline()
    for index in range(SENDER_COUNT):
        for shard_id in range(get_shard_count(cluster)):
            viewer = create_client(
                cluster, FIRST_VIEWER_ID + index, shard_id, title_id=probe.title_id
            )
            threading.Thread(
                target=send_refreshes, args=[viewer, not IS_CONTROL], daemon=True
            ).start()
            time.sleep(0.01)
    probe.measure_joins("first 30 s", 30)
    refused_share, pace_ms = probe.measure_joins("next 60 s", 60)
    return (
        refused_share <= 0.05,
        f"{refused_share:.0%} of joins got no list after 30 s; highest pace_ms {pace_ms}",
    )


run_test(check_joins, seconds=190, cores=2)
