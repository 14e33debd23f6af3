"""maps-22: `title split --partitions 6 --hours 24` keeps a title spread when the map gains a PID.

The map has 48 PIDs in 6 ISPs. After the split, a push adds a PID with the default prefixes, far
from all others. `explain` gives the shard of one address in each old PID; no shard may have over a
third. With --control, an old PID gets those prefixes.
"""

import collections
import time

from harness.maps import create_cost_map, create_network_map, publish_maps
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition
from topology import register_title, start_cluster

PIDS = {f"isp{index // 8}:{index % 8}": [f"10.{index}.0.0/16"] for index in range(48)}
DEFAULT_PREFIXES = ["0.0.0.0/0", "::/0"]


def compute_cost(source, destination):
    return (
        500
        if "world" in (source, destination)
        else 1
        if source == destination
        else 5
        if source[:4] == destination[:4]
        else 50
    )


def check_split():
    cluster = start_cluster(shard_count=6)
    tracker = cluster.trackers[1]
    publish_maps(tracker, create_network_map(PIDS), create_cost_map(PIDS, compute_cost))
    register_title(cluster)
    cluster.run_sowatch("title", "split", "film", "--partitions", 6, "--hours", 24)
    pid_counts = collections.Counter()

    def is_spread():
        pid_counts.clear()
        for index in range(len(PIDS)):
            status, body = tracker.call_api(
                "GET", "/v1/titles/film/explanation", address=f"10.{index}.0.1"
            )
            pid_counts[body["shard_id"] if status == 200 else None] += 1
        return None not in pid_counts and max(pid_counts.values()) <= len(PIDS) / 3

    require_condition(
        poll_until(is_spread, 30, 1), f"the split is uneven from the start: {pid_counts}"
    )
    old_counts = dict(pid_counts)
    name = "isp0:0" if IS_CONTROL else "world"
    pids = {**PIDS, name: PIDS.get(name, []) + DEFAULT_PREFIXES}
    publish_maps(tracker, create_network_map(pids), create_cost_map(pids, compute_cost))
    time.sleep(2)
    return (
        poll_until(is_spread, 60, 2),
        f"PIDs by shard before the push: {old_counts}; after it: {dict(pid_counts)}",
    )


run_test(check_split, seconds=50)
