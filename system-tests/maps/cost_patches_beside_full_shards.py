"""retained-map-versions: trackers of 2 GiB survive 200 cost patches beside full shards.

The map has 6,000 PIDs, and 2,000 viewers are playing. Dormant peers register with each shard until
it refuses them. Each patch then changes the costs from one PID, and so makes a new cost matrix.

With --control, there is one patch.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.maps import push_maps
from harness.peers import create_client, get_shard_count
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message
from loaded_large_map import describe_exits, list_pids, start_loaded_cluster
from protocol.client import FIRST_VIEWER_ID, get_refusal_reason

PATCH_COUNT = 1 if IS_CONTROL else 200
THREAD_COUNT = 16
DORMANT_RETRY_MS = 60_000
HOLDINGS = [[1000 + number, [0, 100]] for number in range(60)]
peer_ids = itertools.count(FIRST_VIEWER_ID + (1 << 40))


def add_dormant_peers(cluster: Cluster, shard_id: int, wake_shard_id: int) -> int:
    """Returns the number of peers that the shard has admitted before it was full."""
    target, peer_count = None, 0
    while True:
        peer = create_client(cluster, next(peer_ids), shard_id)
        peer.target = target or peer.target
        peer.set_offer(0, HOLDINGS, port=1024 + peer.peer_id % 60_000)
        reply = peer.send_exchange(wake_shard_id=wake_shard_id)
        target = peer.target
        peer.socket.close()
        reason = get_refusal_reason(reply)
        if reason == "OVERLOADED" and reply["refusal"]["retry_after_ms"] == DORMANT_RETRY_MS:
            return peer_count
        peer_count += bool(reply) and reason is None


def fill_shards(cluster: Cluster) -> None:
    shard_count = get_shard_count(cluster)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        peer_count = sum(
            executor.map(
                lambda n: add_dormant_peers(cluster, n % shard_count, (n + 1) % shard_count),
                range(THREAD_COUNT),
            )
        )
    log_message(f"the shards are full after {peer_count} more dormant peers")


def check_trackers_survive() -> tuple[bool, str]:
    cluster, _ = start_loaded_cluster()
    pids = list_pids(cluster)
    published_count = 0
    for index, source in enumerate(pids[:PATCH_COUNT]):
        if index % 50 == 0:
            fill_shards(cluster)  # Silent peers expire after 330 s.
        patch = {"cost-map": {source: {each: 60 for each in pids if each != source}}}
        status, body = push_maps(cluster.trackers[1], costs=patch, kind="patch")
        log_message(f"patch of {source}: status {status}, {str(body)[:80]}")
        published_count += status == 200
        if describe_exits(cluster):
            break
    time.sleep(5)
    exits = describe_exits(cluster)
    return (
        not exits and published_count == PATCH_COUNT,
        f"{published_count} of {PATCH_COUNT} patches were published; tracker exits: {exits}",
    )


run_test(check_trackers_survive, seconds=400, cores=4)
