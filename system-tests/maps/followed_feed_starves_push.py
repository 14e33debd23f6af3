"""maps-6: any tracker takes the operator's update, also while a followed ISP feed changes often.

The operator's maps have 3,000 PIDs. A followed feed changes one cost twice a second, as 90 feeds do
that each change every 45 s. The operator pushes full costs to a tracker that does not lead the
control group. With --control, the feed is idle.
"""

import itertools
import json
import threading
import time
from pathlib import Path

from harness.alto_server import MockAltoServer
from harness.maps import (
    COST_TYPE,
    create_cost_map,
    create_network_map,
    fetch_map_version,
    write_json,
)
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition
from topology import start_cluster

PIDS = {
    f"i{index // 50}:{index % 50}": [f"10.{index >> 8}.{index & 255}.0/24"] for index in range(3000)
}
FEED_PIDS = {"a": ["10.0.0.0/20"], "b": ["10.0.16.0/20"], "c": ["10.0.32.0/20"]}
FEED_INTERVAL_SECONDS = 0.5
PUSH_COUNT = 4


def write_costs(path, base_cost):
    with path.open("w") as file:
        file.write(f'{{"meta":{{"cost-type":{json.dumps(COST_TYPE)}}},"cost-map":{{')
        for index, source in enumerate(PIDS):
            if index % 50 == 0:
                row = json.dumps(
                    {
                        name: base_cost * (1 if column // 50 == index // 50 else 9) + column % 2
                        for column, name in enumerate(PIDS)
                    },
                    separators=(",", ":"),
                )
            file.write(f'{"," if index else ""}"{source}":{row}')
        file.write("}}")
    return path


def check_pushes():
    cluster = start_cluster(heap="1g")
    cost_file = Path("costs.json")
    cluster.run_sowatch(
        "map",
        "push",
        write_json("network.json", create_network_map(PIDS)),
        write_costs(cost_file, 1),
    )
    upstream = MockAltoServer(
        create_network_map(FEED_PIDS), create_cost_map(FEED_PIDS, lambda a, b: 1 if a == b else 10)
    )
    cluster.run_sowatch("map", "follow", upstream.directory_url, "--isp", "i0")
    require_condition(
        poll_until(
            lambda: all(fetch_map_version(tracker) == 2 for tracker in cluster.trackers.values()),
            30,
        ),
        "the feed was not followed",
    )

    def change_feed():
        for cost in itertools.count(11):
            upstream.set_cost("a", "b", cost)
            time.sleep(FEED_INTERVAL_SECONDS)

    if not IS_CONTROL:
        threading.Thread(target=change_feed, daemon=True).start()
    failure_count = 0
    for push_index in range(PUSH_COUNT):
        leader = cluster.wait_for_leader()
        write_costs(cost_file, 2 + push_index)
        start_time = time.monotonic()
        result = cluster.run_sowatch(
            "map",
            "push",
            "--costs",
            cost_file,
            timeout_s=70,
            trackers=sorted(cluster.trackers.values(), key=lambda tracker: tracker is leader),
            check=False,
        )
        print(f"exit status {result.returncode} after {time.monotonic() - start_time:.1f} s")
        failure_count += result.returncode != 0
    return (
        failure_count == 0,
        f"{failure_count} of {PUSH_COUNT} pushes of the operator's costs failed",
    )


run_test(check_pushes, seconds=60, cores=2)
