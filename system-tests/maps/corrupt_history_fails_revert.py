"""maps-19: a corrupt map file on one tracker does not make `map revert` fail, since the others have
intact copies.

One bit of maps/2.delta flips on the running tracker 1, which is first in the URL list. With
--control, no file changes.
"""

import time

from harness.maps import (
    create_cost_map,
    create_network_map,
    fetch_cost,
    fetch_map_version,
    publish_maps,
)
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition
from topology import start_cluster

PIDS = {"acme:a": ["10.1.0.0/16"], "beta:a": ["10.2.0.0/16"]}
ATTEMPT_COUNT = 4


def check_revert():
    cluster = start_cluster()
    tracker = cluster.trackers[1]
    for cost in (10, 20, 30):
        publish_maps(
            tracker,
            create_network_map(PIDS),
            create_cost_map(PIDS, lambda a, b: 1 if a == b else cost),
        )
    require_condition(
        poll_until(
            lambda: all(fetch_map_version(other) == 3 for other in cluster.trackers.values()), 30
        ),
        "a tracker lacks version 3",
    )
    if not IS_CONTROL:
        delta_file = tracker.data_directory / "maps" / "2.delta"
        content = bytearray(delta_file.read_bytes())
        content[-12] ^= 1
        delta_file.write_bytes(content)
    for attempt in range(1, ATTEMPT_COUNT + 1):
        result = cluster.run_sowatch("map", "revert", 2, check=False)
        if result.returncode == 0:
            is_reverted = poll_until(lambda: fetch_cost(tracker, "acme:a", "beta:a") == 20, 30)
            return (
                is_reverted,
                f"attempt {attempt} succeeded; version 2's cost is served: {is_reverted}",
            )
        time.sleep(10)
    figure = (
        f"{ATTEMPT_COUNT} of {ATTEMPT_COUNT} reverts failed, 10 s apart, although 2 trackers"
        " have an intact copy"
    )
    return False, figure


run_test(check_revert, seconds=40)
