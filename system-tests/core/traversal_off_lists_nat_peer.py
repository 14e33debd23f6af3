"""core-12: with `policy traversal off`, peers behind NAT get no leases, even at the same address.

docs/runbook.md says that only open peers then upload. A peer and 10 viewers report
INDEPENDENT_MAPPING and a local endpoint from one public address, as behind a carrier-grade NAT. No
list may name the peer.

With --control the viewers have another public address.
"""

import time

from harness.peers import create_client, get_home_shard
from harness.script import IS_CONTROL, run_test
from protocol.client import FIRST_VIEWER_ID
from protocol.messages import build_server_holdings
from topology import register_title, start_cluster

PEER_ID = FIRST_VIEWER_ID
VIEWER_COUNT = 10


def check_lists():
    cluster = start_cluster()
    cluster.run_sowatch("policy", "traversal", "off")
    title_id = register_title(cluster, "film")
    shard_id = get_home_shard(cluster, title_id)
    server = create_client(cluster, 1, shard_id, "127.11.0.1", is_server=True)
    server.set_offer(VIEWER_COUNT, build_server_holdings(title_id))
    server.start_heartbeats()
    peer = create_client(cluster, PEER_ID, shard_id, "127.10.0.1")
    peer.connectivity = {
        "reachability": "INDEPENDENT_MAPPING",
        "local_endpoint": ["192.168.1.2", 4000],
    }
    peer.set_offer(VIEWER_COUNT, [[title_id, [0, 100]]])
    peer.start_heartbeats()
    time.sleep(5)
    path_kinds = []
    for index in range(1, VIEWER_COUNT + 1):
        viewer = create_client(
            cluster,
            PEER_ID + index,
            shard_id,
            "127.10.0.2" if IS_CONTROL else peer.address,
            title_id=title_id,
        )
        viewer.connectivity = {
            "reachability": "INDEPENDENT_MAPPING",
            "local_endpoint": [f"10.0.{index}.2", 4000],
        }
        path_kinds += [
            assignment["path_kind"]
            for assignment in viewer.request_list()["list"]["assignments"]
            if assignment["source_id"] == PEER_ID
        ]
    return (
        not path_kinds,
        f"{len(path_kinds)} of {VIEWER_COUNT} lists name the peer behind NAT, with path_kind "
        f"{sorted(set(path_kinds))}",
    )


run_test(check_lists, seconds=50)
