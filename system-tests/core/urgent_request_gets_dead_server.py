"""core-8: an urgent request gets a live peer, and not only a server that it has reported dead.

A real server and a peer with free slots hold the title. Two viewers get leases on the server, which
is then killed. After 3 s both report it UNREACHABLE, and send a REPAIR with is_urgent every second
for 10 s. A silent or failing server is promised to be the last choice, so every list must name the
peer.

With --control the requests have no is_urgent.
"""

import time

from harness.peers import create_client, get_home_shard
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from protocol.client import FIRST_VIEWER_ID, list_source_ids
from topology import publish_title, start_cluster, start_server

SERVER_ID, PEER_ID = 1, FIRST_VIEWER_ID
ROUND_COUNT = 10


def check_urgent_lists():
    cluster = start_cluster()
    title_id = publish_title(cluster, "film")
    shard_id = get_home_shard(cluster, title_id)
    start_server(cluster, SERVER_ID, "127.11.0.1", 100)
    cluster.servers[SERVER_ID].wait_until_ready()
    time.sleep(4)
    viewers = [
        create_client(cluster, PEER_ID + index, shard_id, f"127.10.1.{index}", title_id=title_id)
        for index in (1, 2)
    ]
    if any(list_source_ids(viewer.request_list()) != [SERVER_ID] for viewer in viewers):
        raise SetupError("a viewer's first list does not name the server")
    peer = create_client(cluster, PEER_ID, shard_id, "127.10.0.1")
    peer.set_offer(4, [[title_id, [0, 4]]])
    peer.start_heartbeats()
    cluster.servers[SERVER_ID].stop_process()
    time.sleep(3)
    source_lists = []
    for _ in range(ROUND_COUNT):
        for viewer in viewers:
            viewer.lease_ids = []
            reply = viewer.request_list(
                "REPAIR", failures=[[SERVER_ID, "UNREACHABLE"]], is_urgent=not IS_CONTROL
            )
            source_lists.append(list_source_ids(reply))
        time.sleep(1)
    dead_count = source_lists.count([SERVER_ID])
    return dead_count == 0, (
        f"{dead_count} of {len(source_lists)} lists name only the dead server, and "
        f"{sum(PEER_ID in source_ids for source_ids in source_lists)} the live peer"
    )


run_test(check_urgent_lists, seconds=90)
