"""control-8: one tracker's death during `shard grow` must not block the growth and its own removal.

Four trackers grow from 6 to 12 shards. Tracker 4 is killed as soon as the request is acknowledged,
and the operator removes it. Three healthy trackers remain, and replacement_timeout_seconds is 20.
After 90 s every shard must have a leader, and the removal must be complete.
With --control, tracker 4 is killed 10 s later, when the new groups have elected their first
leaders.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until
from topology import create_cluster

SURVIVOR_IDS = [1, 2, 3]
TIMEOUT_SECONDS = 90


def check_growth():
    cluster = create_cluster(replacement_timeout_seconds=20)
    cluster.start_trackers(4)
    cluster.wait_until_stable([1, 2, 3, 4])
    cluster.trackers[1].require_response("PUT", "/v1/shard-count", {"shard_count": 12})
    if IS_CONTROL:
        time.sleep(10)
    cluster.trackers[4].stop_process()
    cluster.run_sowatch(
        "node", "remove", 4, "--wait", 0, trackers=cluster.get_trackers(SURVIVOR_IDS)
    )
    is_stable = poll_until(lambda: cluster.is_stable(SURVIVOR_IDS), TIMEOUT_SECONDS)
    cluster.print_status()
    leaderless_count = sum(
        "leader" not in group["roles"].values() for group in cluster.require_status()["groups"]
    )
    return is_stable, f"groups without a leader after {TIMEOUT_SECONDS} s: {leaderless_count} of 13"


run_test(check_growth, seconds=70)
