"""The planned map, catalogue and fleet of servers, without the lab."""

import collections
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.cluster import Cluster
from harness.content import create_registration
from harness.maps import COST_TYPE, create_network_map, publish_maps
from harness.peers import create_client
from harness.waiting import log_message
from protocol.client import get_refusal_reason

TITLE_COUNT, SERVER_COUNT, BATCH_SIZE = 40_000, 3_000, 500
TITLES_PER_SCOPE, THREAD_COUNT = 512, 16
PIDS = {
    f"isp{index // 67}:{index % 67}": [f"10.{index >> 8}.{index & 255}.0/24"]
    for index in range(6000)
}
LIBRARY = [
    [start // TITLES_PER_SCOPE, [0, min(TITLES_PER_SCOPE, TITLE_COUNT - start)]]
    for start in range(0, TITLE_COUNT, TITLES_PER_SCOPE)
]


def publish_planned_map(cluster: Cluster, cost_stride: int = len(PIDS)) -> None:
    """Few pairs have costs, which keeps the upload small; the matrix has the same size."""
    row = dict.fromkeys(list(PIDS)[::cost_stride], 10)
    costs = {"meta": {"cost-type": COST_TYPE}, "cost-map": dict.fromkeys(PIDS, row)}
    publish_maps(cluster.trackers[1], create_network_map(PIDS), costs)


def register_titles(cluster: Cluster) -> None:
    for start in range(0, TITLE_COUNT, BATCH_SIZE):
        titles = [create_registration(f"title-{n}") for n in range(start, start + BATCH_SIZE)]
        cluster.call_api("POST", "/v1/catalogue/registrations", {"titles": titles})


def count_refused_servers(cluster: Cluster, server_ids: range, shard_id: int) -> int:
    """Registers servers that hold every title, and returns how many the shard refuses."""
    targets: list[Any] = []

    def register_server(server_id: int) -> str | None:
        server = create_client(cluster, server_id, shard_id, is_server=True)
        server.target = targets[-1] if targets else server.target
        server.set_offer(10, LIBRARY, port=1024 + server_id)
        reply = server.send_exchange(timeout_seconds=60)
        if get_refusal_reason(reply) == "OVERLOADED":  # A busy tracker's refusal does not repeat.
            reply = server.send_exchange(timeout_seconds=60)
        targets.append(server.target)
        server.socket.close()
        return get_refusal_reason(reply) if reply else "no reply"

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        reasons = collections.Counter(executor.map(register_server, server_ids))
    log_message(f"refusals of shard {shard_id}: {dict(reasons)}")
    return len(server_ids) - reasons[None]
