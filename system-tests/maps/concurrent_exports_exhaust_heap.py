"""maps-18: a tracker with the documented map size and heap survives concurrent exports of an
earlier version.

The maps have 6,000 PIDs, and the heap is -Xmx2g, as in docs/maps.md. 16 clients each download the
cost map of version 1 at 1 MB/s while version 2 is active. A refusal with 503 is acceptable. With
--control, they download the active version. A tenth of the pairs have costs, which keeps the upload
small; the matrix has the same size in memory.
"""

import http.client
import threading
import time

from harness.http_client import open_connection
from harness.maps import COST_TYPE, create_network_map, publish_maps
from harness.script import IS_CONTROL, run_test
from harness.tracker import create_operator_headers
from harness.waiting import poll_until
from topology import start_cluster

PIDS = {
    f"isp{index // 67}:{index % 67}": [f"10.{index >> 8}.{index & 255}.0/24"]
    for index in range(6000)
}
CLIENT_COUNT = 16


def download_costs(tracker, version, statuses):
    connection = open_connection(tracker.url, timeout_s=None)
    try:
        connection.request(
            "GET", f"/v1/maps/export/cost-map?version={version}", headers=create_operator_headers()
        )
        response = connection.getresponse()
        statuses.append(response.status)
        while response.read(100_000):
            time.sleep(0.1)
    except (OSError, http.client.HTTPException):
        pass


def check_exports():
    cluster = start_cluster(heap="2g")
    tracker = cluster.trackers[1]
    row = dict.fromkeys(list(PIDS)[::10], 10)
    publish_maps(
        tracker,
        create_network_map(PIDS),
        {"meta": {"cost-type": COST_TYPE}, "cost-map": dict.fromkeys(PIDS, row)},
    )
    publish_maps(tracker, None, {"cost-map": {"isp0:0": {"isp0:1": 3}}}, "patch")
    statuses = []
    for _ in range(CLIENT_COUNT):
        threading.Thread(
            target=download_costs, args=(tracker, 2 if IS_CONTROL else 1, statuses), daemon=True
        ).start()
    if poll_until(lambda: not tracker.is_running(), 40):
        cause = tracker.read_last_log_line()
        figure = (
            f"the tracker exited with status {tracker.popen.returncode} with"
            f" {len(statuses)} exports open: {cause}"
        )
        return False, figure
    return 200 in statuses, f"the tracker is running; response statuses: {statuses}"


run_test(check_exports, seconds=80, cores=2)
