"""symmetric-pair-lost: a pair that has failed is not listed for 10 minutes, across a failover.

A holder is behind a symmetric NAT, so each tracker sees another source port. An open viewer reports
NO_PATH for it, and a neighbour at the same address is then not given that holder. The shard's
leader is restarted with SIGTERM, as docs/runbook.md describes. No list for that address may name
the holder.

With --control no tracker is restarted.
"""

import itertools
import signal
import threading
import time

from harness.peers import get_home_shard
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition, wait_until
from protocol.client import FIRST_VIEWER_ID, Client, bind_socket, list_source_ids
from relay_clients import create_relay_client
from topology import register_title, start_cluster

HOLDER_ID = FIRST_VIEWER_ID
PROBE_COUNT = 10


def send_heartbeats(holder: Client) -> None:
    """Uses one socket for each tracker."""
    sockets = {replica: bind_socket(holder.address) for replica in holder.replicas}
    while True:
        holder.socket = sockets[holder.target]
        holder.send_once("HEARTBEAT", 0.5)
        time.sleep(0.5)


def check_pair() -> tuple[bool, str]:
    cluster = start_cluster(1)
    title_id = register_title(cluster, "film")
    shard_id = get_home_shard(cluster, title_id)
    holder = create_relay_client(cluster, HOLDER_ID, shard_id, "127.10.0.1", "DEPENDENT_MAPPING")
    holder.set_offer(4, [[title_id, [0, 100]]])
    threading.Thread(target=send_heartbeats, args=(holder,), daemon=True).start()
    peer_ids = itertools.count(HOLDER_ID + 1)

    def join_and_leave(failures: tuple[tuple[int, str], ...] = ()) -> bool:
        """Returns whether a new viewer's list names the holder."""
        viewer = create_relay_client(
            cluster, next(peer_ids), shard_id, "127.10.1.1", "OPEN", title_id=title_id
        )
        is_listed = HOLDER_ID in list_source_ids(viewer.request_list())
        viewer.require_acknowledgement(lease_ids=[], failures=failures if is_listed else ())
        time.sleep(1)
        return is_listed

    wait_until(lambda: join_and_leave(((HOLDER_ID, "NO_PATH"),)), "a list with the holder", 30)
    require_condition(not join_and_leave(), "the failed pair is listed before the restart")
    if not IS_CONTROL:
        leader = cluster.wait_for_leader(f"shard-{shard_id}")
        leader.stop_process(signal.SIGTERM)
        leader.start_process()
    listed_count = sum(join_and_leave() for _ in range(PROBE_COUNT))
    return listed_count == 0, f"{listed_count} of {PROBE_COUNT} lists name the failed pair"


run_test(check_pair, seconds=60)
