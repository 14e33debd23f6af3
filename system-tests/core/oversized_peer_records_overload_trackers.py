"""core-7: four viewers cannot overload the trackers with records of 65,536 ranges.

A peer's record is limited to 8,192 ranges, also when its titles grow. Each viewer, without an
access pass, reports 2,048 titles of one range to each shard, and then grows each title to 32
ranges. It then sends each shard 19 heartbeats a second, each of which would otherwise make the
leader log 512 KiB. New viewers must still get lists.

With --control the same exchanges are sent, but each title keeps one range.
"""

import threading
import time

from harness.peers import create_client, get_shard_count
from harness.script import IS_CONTROL, run_test
from protocol.client import FIRST_VIEWER_ID, get_refusal_reason
from background_load import JoinProbe
from topology import start_cluster

PEER_COUNT = 4
TITLE_IDS = range(1000, 1000 + 2048)
HEARTBEAT_SECONDS = 1 / 19


def register_titles(peer, bounds, titles_per_exchange):
    """Stops at the first refusal other than RATE_LIMITED or OVERLOADED."""
    for offset in range(0, len(TITLE_IDS), titles_per_exchange):
        base_sequence = peer.offer["sequence"] if peer.offer else 0
        peer.set_offer(
            0,
            [[title_id, bounds] for title_id in TITLE_IDS[offset:][:titles_per_exchange]],
            base_sequence=base_sequence,
        )
        while "acknowledgement" not in (reply := peer.send_exchange() or {}):
            if get_refusal_reason(reply) not in (None, "RATE_LIMITED", "OVERLOADED"):
                peer.offer["sequence"] = base_sequence
                return
            time.sleep(1)
        time.sleep(0.03)


def send_heartbeats(peer):
    base_sequence = peer.offer["sequence"]
    while True:
        for _ in range(20):
            peer.set_offer(0, [], base_sequence=base_sequence)
            peer.send_datagram(peer.build_exchange("HEARTBEAT", wake_shard_id=0))
            time.sleep(HEARTBEAT_SECONDS)
        peer.send_exchange(timeout_seconds=0.3, wake_shard_id=0)


def check_joins():
    def run_peer(peer_index, shard_id):
        peer = create_client(cluster, FIRST_VIEWER_ID + peer_index, shard_id)
        register_titles(peer, [0, 1], 128)
        register_titles(peer, list(range(2 if IS_CONTROL else 64)), 9)
        registered.wait()
        send_heartbeats(peer)

    def count_written_bytes():
        counters = (
            open(f"/proc/{cluster.trackers[node_id].popen.pid}/io").read().split()
            for node_id in cluster.trackers
        )
        return sum(int(fields[fields.index("write_bytes:") + 1]) for fields in counters)

    cluster = start_cluster(tracker_java_options="-Xms512m -Xmx1g")
    probe = JoinProbe(cluster)
    probe.require_baseline()
    registered = threading.Barrier(PEER_COUNT * get_shard_count(cluster) + 1)
    for peer_index in range(PEER_COUNT):
        for shard_id in range(get_shard_count(cluster)):
            threading.Thread(target=run_peer, args=[peer_index, shard_id], daemon=True).start()
    registered.wait(180)
    start_bytes = count_written_bytes()
    refused_share, pace_ms = probe.measure_joins("during the heartbeats", 40)
    written_mebibytes = (count_written_bytes() - start_bytes) / 2**20 / 40 / len(cluster.trackers)
    return refused_share <= 0.1, (
        f"{refused_share:.0%} of joins got no list; highest pace_ms {pace_ms}; each tracker writes "
        f"{written_mebibytes:.0f} MiB a second"
    )


run_test(check_joins, seconds=80, cores=2)
