"""A viewer on a server that declares hints gets a long interval, and a hint once a peer is free.

A viewer of schema version 0 beside it keeps its short interval, and gets no hint.
"""

from harness.peers import create_client, get_home_shard
from harness.script import run_test
from protocol.client import FIRST_VIEWER_ID, list_source_ids
from protocol.messages import HINTS_CAPABILITY, build_server_holdings
from topology import register_title, start_cluster

SERVER_ID = 1
PEER_ID = FIRST_VIEWER_ID
MAX_POLLING_INTERVAL_MS = 5000
MIN_REFRESH_INTERVAL_MS = 14_000


def check_hint():
    cluster = start_cluster()
    title_id = register_title(cluster, "film")
    shard_id = get_home_shard(cluster, title_id)
    server = create_client(cluster, SERVER_ID, shard_id, "127.11.0.1", is_server=True)
    server.set_offer(10, build_server_holdings(title_id))
    server.start_heartbeats()
    polling_viewer, viewer = (
        create_client(cluster, PEER_ID + index, shard_id, f"127.10.0.{index}", title_id=title_id)
        for index in (2, 3)
    )
    viewer.capabilities = HINTS_CAPABILITY
    intervals_ms = []
    # Viewers at the same piece would be in lockstep, and poll.
    for client, schema_version, piece in ((polling_viewer, 0, 50), (viewer, 1, 0)):
        client.connectivity = {"reachability": "OPEN"}
        client.request_list(first_piece=piece)
        reply = client.require_acknowledgement(
            demand=client.build_demand(first_piece=piece), schema_version=schema_version
        )
        intervals_ms.append(reply["acknowledgement"]["interval_ms"])

    peer = create_client(cluster, PEER_ID, shard_id, "127.10.0.1")
    peer.set_offer(2, [[title_id, [0, 100]]])
    peer.start_heartbeats()
    hint = viewer.receive_hint(10)
    source_ids = list_source_ids(viewer.require_acknowledgement(demand=viewer.build_demand()))
    unexpected_hint = polling_viewer.receive_hint(1)
    return (
        intervals_ms[0] <= MAX_POLLING_INTERVAL_MS
        and intervals_ms[1] >= MIN_REFRESH_INTERVAL_MS
        and hint is not None
        and source_ids == [PEER_ID]
        and unexpected_hint is None,
        f"intervals {intervals_ms} ms; hint {hint}, then sources {source_ids}; "
        f"hint to the polling viewer {unexpected_hint}",
    )


run_test(check_hint, seconds=40)
