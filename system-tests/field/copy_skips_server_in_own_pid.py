"""field-8: a server must copy titles from the nearest servers that have them.

Server 1 is in the copier's PID, and server 2 in another ISP. Both are idle. With --control the
copier is in a neighboring PID.
"""

import json
from pathlib import Path

from harness.content import list_title_files, write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until
from topology import start_tracker

TITLE_COUNT = 40
VERSION_TAG = {"resource-id": "network-map", "tag": "1"}
PREFIXES_BY_PID = {
    "near:m:g1": "127.0.0.0/24",
    "near:m:g2": "127.0.2.0/24",
    "far:m:g1": "127.0.1.0/24",
}
NETWORK_MAP = {
    "meta": {"vtag": VERSION_TAG},
    "network-map": {pid: {"ipv4": [prefix]} for pid, prefix in PREFIXES_BY_PID.items()},
}
COST_MAP = {
    "meta": {
        "dependent-vtags": [VERSION_TAG],
        "cost-type": {"cost-mode": "numerical", "cost-metric": "routingcost"},
    },
    "cost-map": {
        "near:m:g1": {"near:m:g1": 1, "near:m:g2": 3, "far:m:g1": 100},
        "near:m:g2": {"near:m:g1": 3, "near:m:g2": 1, "far:m:g1": 100},
        "far:m:g1": {"near:m:g1": 100, "near:m:g2": 100, "far:m:g1": 1},
    },
}


def count_locations(cluster, title_index):
    location = cluster.trackers[1].fetch_json(
        f"/v1/titles/title-{title_index}/location", address="127.0.0.1"
    )
    return len(location["servers"]) if location else 0


def check_copy_sources():
    cluster = start_tracker()
    Path("network-map.json").write_text(json.dumps(NETWORK_MAP))
    Path("cost-map.json").write_text(json.dumps(COST_MAP))
    cluster.run_sowatch("map", "push", "network-map.json", "cost-map.json")
    for index in range(TITLE_COUNT):
        write_random_file(f"library/title-{index}", 500_000)
    cluster.run_sowatch("publish", "--each", "library")
    cluster.start_server(1, listen_address="127.0.0.2:20010")
    cluster.start_server(2, listen_address="127.0.1.2:20020", content_directory="content-1")
    wait_until(
        lambda: all(count_locations(cluster, index) == 2 for index in range(TITLE_COUNT)),
        "two servers for each title",
    )
    cluster.start_server(
        3,
        listen_address="127.0.2.3:20030" if IS_CONTROL else "127.0.0.3:20030",
        copied_titles=["*"],
    )
    wait_until(lambda: len(list_title_files("content-3")) == TITLE_COUNT, "copy of every title")
    near_bytes, far_bytes = (
        cluster.servers[server_id].fetch_metrics()["sowatch_server_uploaded_bytes_total"]
        for server_id in (1, 2)
    )
    far_share = far_bytes / (near_bytes + far_bytes)
    figure = (
        f"{far_share:.0%} of the copied bytes came from another ISP, beside an idle server in"
        " the same PID"
    )
    return far_share <= 0.1, figure


run_test(check_copy_sources, seconds=45)
