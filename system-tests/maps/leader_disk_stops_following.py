"""maps-21: following recovers without an operator when the control leader cannot store the map.

The control leader's disk has 1 MB free, which suffices for its logs. The upstream's maps take 2.6
MB as a delta. The other two trackers have room, and must serve the maps within 90 s. With
--control, a tracker that is not the leader has that disk.
"""

import os
import shutil
import time

from harness.alto_server import MockAltoServer
from harness.maps import create_cost_map, create_network_map, fetch_map_version
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until
from topology import start_cluster

PIDS = {
    f"i{index // 40}:{index % 40}": [f"10.{index >> 8}.{index & 255}.0/24"] for index in range(800)
}
FREE_BYTES = 1_000_000
RECOVERY_SECONDS = 90


def check_following():
    cluster = start_cluster(disk_mib=200)
    upstream = MockAltoServer(
        create_network_map(PIDS), create_cost_map(PIDS, lambda a, b: 1 if a == b else 10)
    )
    time.sleep(10)  # A new cluster moves its leaders once.
    leader = cluster.wait_for_leader()
    full_tracker = next(
        tracker for tracker in cluster.trackers.values() if (tracker is leader) != IS_CONTROL
    )
    with (full_tracker.disk_directory / "filler").open("wb") as filler:
        os.posix_fallocate(
            filler.fileno(), 0, shutil.disk_usage(full_tracker.disk_directory).free - FREE_BYTES
        )
    others = [tracker for tracker in cluster.trackers.values() if tracker is not full_tracker]
    cluster.run_sowatch("map", "follow", upstream.directory_url, trackers=others)
    is_followed = poll_until(
        lambda: all(fetch_map_version(tracker) > 0 for tracker in others), RECOVERY_SECONDS, 1
    )
    cluster.run_sowatch("map", "show", trackers=others)
    versions = [fetch_map_version(tracker) for tracker in others]
    exit_status = cluster.run_sowatch("status", check=False).returncode
    figure = (
        f"the healthy trackers have map versions {versions}, expected 1; `sowatch status` exits"
        f" with {exit_status}"
    )
    return is_followed, figure


run_test(check_following, seconds=80)
