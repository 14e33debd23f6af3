"""server-titles-heap: trackers of 2 GiB carry the planned fleet, or refuse what does not fit.

Three trackers have a map of 6,000 PIDs, 40,000 titles and 2,000 viewers. `shard grow` raises the
number of shards to 63, within the documented 64 replicas for each tracker. 3,000 servers that hold
every title then register with every shard. They are modelled, and send no heartbeats. Three cost
patches follow, 5 s apart. No tracker may exit.

With --control, the cluster grows to 9 shards.
"""

import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.cluster import Cluster
from harness.content import create_registration
from harness.maps import push_maps
from harness.peers import create_client
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until
from loaded_large_map import describe_exits, list_pids, start_loaded_cluster

SHARD_COUNT = 9 if IS_CONTROL else 63
TITLE_COUNT, SERVER_COUNT, BATCH_SIZE = 40_000, 3_000, 500
TITLES_PER_SCOPE, SCOPES_PER_UPDATE = 512, 100
PROCESS_COUNT, THREAD_COUNT = 3, 48
REGISTRATION_SECONDS, PATCH_COUNT = 240, 3


def register_titles(cluster: Cluster) -> None:
    for start in range(0, TITLE_COUNT, BATCH_SIZE):
        titles = [create_registration(f"title-{n}") for n in range(start, start + BATCH_SIZE)]
        cluster.call_api("POST", "/v1/catalogue/registrations", {"titles": titles})


def register_servers(cluster: Cluster, server_ids: range) -> None:
    holdings = [
        [start // TITLES_PER_SCOPE, [0, min(TITLES_PER_SCOPE, TITLE_COUNT - start)]]
        for start in range(0, TITLE_COUNT, TITLES_PER_SCOPE)
    ]
    targets: dict[int, Any] = {}

    def register_server(server_id: int, shard_id: int) -> None:
        server = create_client(cluster, server_id, shard_id, is_server=True)
        server.target = targets.get(shard_id, server.target)
        for index, start in enumerate(range(0, len(holdings), SCOPES_PER_UPDATE)):
            update = holdings[start:][:SCOPES_PER_UPDATE]
            server.set_offer(10, update, port=1024 + server_id, base_sequence=index)
            server.require_acknowledgement()
        targets[shard_id] = server.target
        server.socket.close()

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        for server_id in server_ids:
            for shard_id in range(SHARD_COUNT):
                executor.submit(register_server, server_id, shard_id)


def check_trackers_survive() -> tuple[bool, str]:
    cluster, _ = start_loaded_cluster()
    register_titles(cluster)
    result = cluster.run_sowatch("shard", "grow", SHARD_COUNT, check=False)
    if result.returncode:
        return "-Xmx" in result.stderr, f"shard grow was refused: {result.stderr}"
    cluster.wait_until_ready()
    workers = [
        multiprocessing.Process(
            target=register_servers,
            args=(cluster, range(1 + index, SERVER_COUNT + 1, PROCESS_COUNT)),
        )
        for index in range(PROCESS_COUNT)
    ]
    for worker in workers:
        worker.start()
    poll_until(
        lambda: describe_exits(cluster) or not any(worker.is_alive() for worker in workers),
        REGISTRATION_SECONDS,
    )
    log_message(f"the registrations have ended; exits: {describe_exits(cluster)}")
    pids = list_pids(cluster) if not describe_exits(cluster) else []
    for source in pids[:PATCH_COUNT]:
        patch = {"cost-map": {source: {each: 60 for each in pids if each != source}}}
        status, _ = push_maps(cluster.trackers[1], costs=patch, kind="patch")
        log_message(f"patch of {source}: status {status}; exits: {describe_exits(cluster)}")
        time.sleep(5)
    time.sleep(20)
    exits = describe_exits(cluster)
    return not exits, f"{TITLE_COUNT} titles, {SHARD_COUNT} shards; tracker exits: {exits}"


run_test(check_trackers_survive, seconds=400, cores=5)
