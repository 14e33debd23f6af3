"""core-11: a source's free windows are assigned also after a viewer has taken a whole slot.

A real server has 2 slots of 8 Mbit/s, in a cluster of one shard. Viewer A needs one piece of 2 MB
in each frame of 8 s, and gets a window of 18 of the 64 cells. Viewer B sends no cadence, and gets
the other slot whole. Viewer C needs the same as A, and 46 cells are free. It asks every second for
20 s, and must get a list.

With --control B asks before A, which leaves the same leases and the same free cells.
"""

import time

from harness.peers import create_client
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from protocol.client import FIRST_VIEWER_ID
from topology import publish_title, start_cluster, start_server

CADENCE = {
    "piece_bytes": 2_000_000,
    "interval_ms": 8000,
    "start_ms": 10_000,
    "downlink_ms": 200,
    "setup_ms": 50,
    "guard_ms": 100,
    "max_lead_seconds": 30,
}
ATTEMPT_COUNT = 20


def check_free_window():
    cluster = start_cluster(1)
    title_id = publish_title(cluster, "film")
    start_server(cluster, 1, "127.11.0.1", 2)
    cluster.servers[1].wait_until_ready()
    time.sleep(5)
    viewers = {
        name: create_client(
            cluster, FIRST_VIEWER_ID + index, 0, f"127.10.0.{index + 1}", title_id=title_id
        )
        for index, name in enumerate("ABC")
    }
    free_cell_count = 2 * 64
    for name in "BA" if IS_CONTROL else "AB":
        reply = viewers[name].request_list(cadence=None if name == "B" else CADENCE)
        if "list" not in reply:
            raise SetupError(f"viewer {name} got no list: {reply}")
        cell_counts = [assignment["cell_count"] for assignment in reply["list"]["assignments"]]
        free_cell_count -= sum(cell_counts)
        print(f"viewer {name}: cell counts {cell_counts}")
    for refused_count in range(ATTEMPT_COUNT):
        reply = viewers["C"].request_list(cadence=CADENCE)
        if "list" in reply:
            return (
                True,
                f"viewer C got a list after {refused_count} refusals, with {free_cell_count} free "
                "cells",
            )
        time.sleep(1)
    return (
        False,
        f"{ATTEMPT_COUNT} of {ATTEMPT_COUNT} requests got {reply['refusal']['reason']}, with "
        f"{free_cell_count} free cells",
    )


run_test(check_free_window, seconds=60)
