"""maps-9: `map push` succeeds while a majority is healthy, even if the first of its tracker URLs
has a full disk.

With --control, the same disk is full, but that tracker's URL comes last.
"""

import time

from harness.disks import fill_disk
from harness.maps import create_cost_map, create_network_map, write_json
from harness.script import IS_CONTROL, run_test
from topology import start_cluster

PIDS = {"acme:a": ["10.1.0.0/16"], "beta:a": ["10.2.0.0/16"]}
PUSH_COUNT = 5


def check_pushes():
    cluster = start_cluster(disk_mib=200)
    network_file = write_json("network.json", create_network_map(PIDS))
    cost_file = write_json("costs.json", create_cost_map(PIDS, lambda a, b: 1 if a == b else 10))
    cluster.run_sowatch("map", "push", network_file, cost_file)
    fill_disk(cluster.trackers[1].disk_directory)
    failure_count = 0
    for _ in range(PUSH_COUNT):
        time.sleep(5)
        result = cluster.run_sowatch(
            "map",
            "push",
            network_file,
            cost_file,
            trackers=cluster.get_trackers([3, 2, 1] if IS_CONTROL else [1, 2, 3]),
            check=False,
        )
        failure_count += result.returncode != 0
    return (
        failure_count == 0,
        f"{failure_count} of {PUSH_COUNT} pushes failed while 2 of 3 trackers were healthy",
    )


run_test(check_pushes, seconds=100)
