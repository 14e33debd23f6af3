"""maps-1: a tracker with the documented map size and heap survives a new PID while 16 update
streams are open.

The maps have 6,000 PIDs, and the heap is -Xmx2g, as in docs/maps.md. 16 clients read update streams
from tracker 2 as fast as it sends. Tracker 1 then takes up to 3 patches that each add one PID. With
--control, each adds a prefix to an existing PID. Only the diagonal has costs, which keeps the
upload small; the matrix has the same size in memory.
"""

import http.client
import json
import threading
import time

from harness.http_client import open_connection
from harness.maps import COST_TYPE, create_network_map, publish_maps
from harness.script import IS_CONTROL, run_test
from harness.tracker import create_operator_headers
from harness.waiting import poll_until, require_condition
from topology import start_cluster

PIDS = {
    f"isp{index // 67}:{index % 67}": [f"10.{index >> 8}.{index & 255}.0/24"]
    for index in range(6000)
}
STREAM_COUNT = 16
STREAM_REQUEST = {
    "add": {"network": {"resource-id": "network-map"}, "costs": {"resource-id": "cost-map"}}
}


def read_stream(tracker, cost_event_counts, index):
    connection = open_connection(tracker.url, timeout_s=None)
    try:
        connection.request(
            "POST", "/alto/updates", json.dumps(STREAM_REQUEST), create_operator_headers()
        )
        for line in connection.getresponse():
            cost_event_counts[index] += line.endswith(b",costs\n")
    except (OSError, http.client.HTTPException):
        pass


def check_streams():
    cluster = start_cluster(heap="2g")
    publisher, tracker, _ = cluster.trackers.values()
    publish_maps(
        publisher,
        create_network_map(PIDS),
        {"meta": {"cost-type": COST_TYPE}, "cost-map": {name: {name: 1} for name in PIDS}},
    )
    cost_event_counts = [0] * STREAM_COUNT
    for index in range(STREAM_COUNT):
        threading.Thread(
            target=read_stream, args=(tracker, cost_event_counts, index), daemon=True
        ).start()
    require_condition(
        poll_until(lambda: min(cost_event_counts) == 1, 60),
        f"events by stream: {cost_event_counts}",
    )
    for patch_count in range(1, 4):
        time.sleep(2)
        name = "isp0:0" if IS_CONTROL else f"isp0:new{patch_count}"
        publish_maps(
            publisher,
            {"network-map": {name: {"ipv6": [f"2001:db8:{patch_count}::/48"]}}},
            None,
            "patch",
        )
        poll_until(lambda: min(cost_event_counts) > patch_count or not tracker.is_running(), 60)
        if not tracker.is_running():
            cause = tracker.read_last_log_line()
            figure = (
                f"tracker 2 exited with status {tracker.popen.returncode} at patch"
                f" {patch_count}: {cause}"
            )
            return False, figure
    return (
        min(cost_event_counts) == 4,
        f"tracker 2 is running; each stream got at least {min(cost_event_counts)} of 4 versions",
    )


run_test(check_streams, seconds=70, cores=2)
