"""core-2: NO_SOURCE does not persist while a live server with the title has free slots.

Two real servers of 100 slots, in different PIDs, hold one title, in a cluster of 12 shards. The
operator drains the one that is nearer to the viewers. 89 viewers take one whole slot each. 10 s
later 11 more join, and repeat refused requests every second for 60 s. The other server has a free
slot for each of them, so all must get a list.

In the variant `killed`, the nearer server is killed instead. In `full`, nothing happens to it, and
189 viewers come first. With --control the drained server is the more distant one.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.peers import create_client, get_home_shard
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import SetupError
from protocol.client import FIRST_VIEWER_ID
from topology import publish_title, push_map, start_cluster, start_server

SHARD_COUNT = 12
SLOT_COUNT = 100
LATE_VIEWER_COUNT = SHARD_COUNT - 1
DURATION_SECONDS = 60
REFRESH_SECONDS = 15
# For each of 8 threads. Faster joins would split the title.
JOIN_SPACING_SECONDS = 0.25
NEAR_SERVER_ID, DISTANT_SERVER_ID = 1, 2


def poll_viewer(viewer):
    """Sends the viewer's next exchange, and returns the refusal's reason or None."""
    if viewer.sequence == 0:
        purpose = "JOIN"
        time.sleep(JOIN_SPACING_SECONDS)
    elif not viewer.lease_ids:
        purpose = "REPAIR"
    else:
        purpose = (
            "REFRESH" if time.monotonic() - viewer.listed_at >= REFRESH_SECONDS else "HEARTBEAT"
        )
    return viewer.request_list(purpose).get("refusal", {}).get("reason")


def poll_viewers(viewers, min_seconds, max_seconds):
    """Polls every second until no viewer is refused, and returns the reasons of the last round's
    refusals.
    """
    started_at = time.monotonic()
    with ThreadPoolExecutor(8) as executor:
        while True:
            reasons = [reason for reason in executor.map(poll_viewer, viewers) if reason]
            if time.monotonic() - started_at >= (max_seconds if reasons else min_seconds):
                print(
                    f"{len(reasons)} of {len(viewers)} viewers are refused after "
                    f"{time.monotonic() - started_at:.0f} s"
                )
                return reasons
            time.sleep(1)


def check_late_viewers():
    trigger = "drained" if IS_CONTROL else VARIANT or "drained"
    cluster = start_cluster(SHARD_COUNT)
    push_map(
        cluster,
        {
            "east:metro:viewers": "127.10.0.0/16",
            "east:metro:servers": "127.11.0.0/16",
            "west:metro:servers": "127.12.0.0/16",
        },
    )
    # A server gives the slots that it cannot divide to its first shard, so the title needs another
    # home.
    title_ids = (publish_title(cluster, f"film{index}") for index in range(10))
    title_id = next(title_id for title_id in title_ids if get_home_shard(cluster, title_id) != 0)
    start_server(cluster, NEAR_SERVER_ID, "127.11.0.1", SLOT_COUNT)
    start_server(cluster, DISTANT_SERVER_ID, "127.12.0.1", SLOT_COUNT)
    cluster.servers[NEAR_SERVER_ID].wait_until_ready()
    cluster.servers[DISTANT_SERVER_ID].wait_until_ready()
    time.sleep(8)
    if trigger == "drained":
        cluster.run_sowatch(
            "policy", "drain-server", DISTANT_SERVER_ID if IS_CONTROL else NEAR_SERVER_ID
        )
        time.sleep(2)
    elif trigger == "killed":
        cluster.servers[NEAR_SERVER_ID].stop_process()
        time.sleep(20)

    viewers = [
        create_client(
            cluster,
            FIRST_VIEWER_ID + index,
            get_home_shard(cluster, title_id),
            f"127.10.0.{index + 1}",
            title_id=title_id,
        )
        for index in range(2 * SLOT_COUNT if trigger == "full" else SLOT_COUNT)
    ]
    early_viewers = viewers[:-LATE_VIEWER_COUNT]
    if poll_viewers(early_viewers, 0, 120):
        raise SetupError("the first viewers did not all get lists")
    poll_viewers(early_viewers, 10, 10)
    reasons = poll_viewers(viewers, 0, DURATION_SECONDS)
    for server in cluster.call_api("GET", "/v1/servers")["servers"]:
        print(
            f"server {server['id']}: {server['state']}, {server['slot_count']} slots, "
            f"{server['lease_count']} leases"
        )
    return not reasons, (
        f"{len(reasons)} of {LATE_VIEWER_COUNT} late viewers still get {sorted(set(reasons))} "
        f"after {DURATION_SECONDS} s, with as many slots free on a live server"
    )


run_test(check_late_viewers, seconds=140, variants=["killed", "full"])
