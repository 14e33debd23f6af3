"""guards-9: one viewer's retransmission loop does not take a shard from a healthy tracker.

Each of three shards has VIEWER_COUNT correct viewers, and no datagram is lost. One more viewer
sends its shard's leader up to 1,000 heartbeats a second with is_retry. The leader must not conclude
that its replies are lost. With --control the viewer sends as many without is_retry. Passes if no
leadership moves and `sowatch status` exits with 0.
"""

import random
import threading
import time

from harness.script import IS_CONTROL, run_test
from topology import create_viewer, publish_title, start_cluster

SHARD_COUNT = 3
VIEWER_COUNT = 120
LOOP_SECONDS = 60
BURST_SIZE = 10


def send_heartbeats(client):
    while True:
        time.sleep(random.uniform(3, 4.5))
        client.send_exchange("HEARTBEAT")


def list_leaderships(cluster):
    return {
        group["id"]: (group["leader_id"], group["term"])
        for group in cluster.require_status()["groups"]
        if group["id"] != "control"
    }


def check_leaderships():
    cluster = start_cluster(shard_count=SHARD_COUNT)
    publish_title(cluster, "film", 1)
    for index in range(VIEWER_COUNT):
        credential = cluster.account.fetch_credential()
        for shard_id in range(SHARD_COUNT):
            viewer = create_viewer(cluster, "film", f"10.5.0.{index + 1}", shard_id, credential)
            threading.Thread(target=send_heartbeats, args=(viewer,), daemon=True).start()
    client = create_viewer(cluster, "film", "10.5.1.1")
    time.sleep(30)
    before = list_leaderships(cluster)
    deadline = time.monotonic() + LOOP_SECONDS
    while time.monotonic() < deadline:
        datagram = client.credential.seal_exchange(
            {
                "shard_id": client.shard_id,
                "incarnation": client.incarnation,
                "purpose": "HEARTBEAT",
                "sequence": client.sequence + 1,
                "is_retry": not IS_CONTROL,
            }
        )
        for _ in range(5):
            for _ in range(BURST_SIZE):
                client.socket.sendto(datagram, client.target)
            time.sleep(0.01)
        client.send_once("HEARTBEAT", is_retry=not IS_CONTROL)
    after, status = list_leaderships(cluster), cluster.run_sowatch("status", check=False)
    print(status.stdout)
    move_count = sum(after[group_id][1] - before[group_id][1] for group_id in before)
    return (
        move_count == 0 and status.returncode == 0,
        f"leaderships moved {move_count} times, the shards' leaders went from "
        f"{[leader_id for leader_id, _ in before.values()]} to "
        f"{[leader_id for leader_id, _ in after.values()]}, and `sowatch status` exits with "
        f"{status.returncode}; expected no move and 0",
    )


run_test(check_leaderships, seconds=200)
