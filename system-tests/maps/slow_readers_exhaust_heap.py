"""readers-exhaust-heap: a tracker survives map changes beside slow readers of earlier versions.

The map has 6,000 PIDs, which a heap of 1 GiB accepts. The only shard's leader takes cost patches.
Before each, one slow client starts to read the active costs, and another exports an earlier
version. Refusals and disconnections are acceptable. In the variant `full`, the shard is first
filled with dormant peers, and then with viewers, until it refuses both.

With --control, there are no slow clients.
"""

import http.client
import itertools
import multiprocessing
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.http_client import open_connection
from harness.maps import push_maps
from harness.peers import create_client
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.tracker import Tracker, create_operator_headers
from harness.waiting import log_message
from loaded_large_map import describe_exits
from planned_fleet import PIDS, publish_planned_map
from protocol.client import FIRST_VIEWER_ID

PROCESS_COUNT, THREAD_COUNT, PATCH_COUNT = 3, 48, 10
MAX_REFUSAL_COUNT = 20
HOLDINGS = [[1000, [0, 100]]]


def add_peers(cluster: Cluster, first_id: int, is_dormant: bool) -> None:
    """Registers peers until the shard refuses them."""
    peer_ids = itertools.count(first_id)

    def run_thread(_: int) -> int:
        target, peer_count, refusal_count = None, 0, 0
        while refusal_count < MAX_REFUSAL_COUNT:
            peer = create_client(cluster, next(peer_ids), 0, title_id=1000)
            peer.target = target or peer.target
            peer.set_offer(0 if is_dormant else 1, HOLDINGS, port=1024 + peer.peer_id % 60_000)
            if is_dormant:
                reply = peer.send_exchange(wake_shard_id=1)
            else:
                reply = peer.send_exchange("JOIN", demand=peer.build_demand())
            target = peer.target
            peer.socket.close()
            if reply and "acknowledgement" in reply:
                peer_count, refusal_count = peer_count + 1, 0
            else:
                refusal_count += 1
                time.sleep(0.1)
        return peer_count

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        peer_count = sum(executor.map(run_thread, range(THREAD_COUNT)))
    log_message(f"{peer_count} peers were admitted; is_dormant: {is_dormant}")


def fill_shard(cluster: Cluster, is_dormant: bool) -> None:
    first_id = FIRST_VIEWER_ID + (is_dormant << 40)
    workers = [
        multiprocessing.Process(
            target=add_peers, args=(cluster, first_id + (index << 32), is_dormant)
        )
        for index in range(PROCESS_COUNT)
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()


def read_slowly(tracker: Tracker, path: str) -> None:
    connection = open_connection(tracker.url, timeout_s=None)
    try:
        connection.request("GET", path, headers=create_operator_headers())
        response = connection.getresponse()
        log_message(f"{path}: status {response.status}")
        while response.read(20_000):
            time.sleep(0.1)
    except (OSError, http.client.HTTPException):
        log_message(f"{path}: disconnected")


def check_trackers_survive() -> tuple[bool, str]:
    cluster = Cluster(java_options={"tracker": "-Xms1g -Xmx1g -Xlog:gc"}, shard_count=1)
    cluster.start_trackers()
    publish_planned_map(cluster, cost_stride=10)
    if VARIANT == "full":
        fill_shard(cluster, is_dormant=True)
        fill_shard(cluster, is_dormant=False)
    leader = cluster.wait_for_leader("shard-0")
    published_count = 0
    for index, source in enumerate(list(PIDS)[:PATCH_COUNT]):
        if describe_exits(cluster):
            break
        paths = ["/alto/cost-map", f"/v1/maps/export/cost-map?version={max(1, index - 2)}"]
        for path in [] if IS_CONTROL else paths[: 1 if index < 3 else 2]:
            threading.Thread(target=read_slowly, args=(leader, path), daemon=True).start()
        time.sleep(2)
        patch = {"cost-map": {source: {each: 60 for each in PIDS if each != source}}}
        status, body = push_maps(leader, costs=patch, kind="patch")
        log_message(f"patch of {source}: status {status}, {str(body)[:80]}")
        published_count += status == 200
    time.sleep(5)
    exits = describe_exits(cluster)
    return (
        not exits and published_count == PATCH_COUNT,
        f"{published_count} of {PATCH_COUNT} patches were published; tracker exits: {exits}",
    )


run_test(check_trackers_survive, seconds=400, cores=3, variants=["full"])
