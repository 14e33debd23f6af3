"""core-10: lists stop naming a peer behind NAT once it has moved to a network without UDP.

A viewer and a peer both report INDEPENDENT_MAPPING, and the viewer gets a lease on the peer. The
peer then moves to another public address, from which it reaches trackers only over HTTP, so it
cannot classify itself again. No earlier path survives a change of address, and docs/architecture.md
allows only open peers over TCP. A server has free slots. The viewer's refreshes must stop naming
the peer, as the lists of new viewers do.

With --control the peer's new network allows UDP, so it is listed for a rendezvous.
"""

import time

from harness.http_client import open_connection
from harness.peers import create_client, get_home_shard
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from protocol.client import FIRST_VIEWER_ID, list_source_ids
from protocol.messages import build_server_holdings
from topology import register_title, start_cluster

PEER_ID = FIRST_VIEWER_ID
REFRESH_COUNT = 10


def check_lists():
    cluster = start_cluster()
    title_id = register_title(cluster, "film")
    shard_id = get_home_shard(cluster, title_id)
    server = create_client(cluster, 1, shard_id, "127.11.0.1", is_server=True)
    server.set_offer(10, build_server_holdings(title_id))
    server.start_heartbeats()
    peer = create_client(cluster, PEER_ID, shard_id, "127.10.0.1")
    viewer, new_viewer = (
        create_client(cluster, PEER_ID + index, shard_id, f"127.10.1.{index}", title_id=title_id)
        for index in (1, 2)
    )
    for client in (peer, viewer, new_viewer):
        client.connectivity = {
            "reachability": "INDEPENDENT_MAPPING",
            "local_endpoint": ["192.168.1.2", 4000],
        }
    peer.set_offer(2, [[title_id, [0, 100]]])
    peer.start_heartbeats()
    if list_source_ids(viewer.request_list()) != [PEER_ID]:
        raise SetupError("the viewer's first list does not name the peer")

    with peer.lock:
        peer.change_address("127.20.0.1")
        if not IS_CONTROL:
            peer.http_connection = open_connection(
                cluster.trackers[1].exchange_url, 5, peer.address
            )
    time.sleep(4)
    wrong_count = 0
    for _ in range(REFRESH_COUNT):
        (assignment,) = viewer.request_list("REFRESH")["list"]["assignments"]
        wrong_count += assignment["source_id"] == PEER_ID and assignment["path_kind"] == "TCP"
        time.sleep(4)
    print(
        f"last assignment: is_server {assignment['is_server']}, {assignment['path_kind']} to "
        f"{assignment['endpoint']}"
    )
    print(
        "a new viewer's list names the peer: "
        f"{PEER_ID in list_source_ids(new_viewer.request_list())}"
    )
    return (
        wrong_count == 0,
        f"{wrong_count} of {REFRESH_COUNT} lists in 40 s name a peer behind NAT with path_kind TCP",
    )


run_test(check_lists, seconds=70)
