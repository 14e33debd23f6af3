"""missed-growth: a tracker that was down during `shard grow` must start with the cluster's count.

One of four trackers is stopped, and the cluster grows from 2 to 3 shards. The operator sets
`shard_count: 3` in the configuration of every tracker. The stopped one must start
with it, since it is the cluster's count.

With --control that tracker is stopped only after the growth.
"""

import signal

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

SHARD_COUNT = 3


def check_start() -> tuple[bool, str]:
    cluster = Cluster(shard_count=SHARD_COUNT - 1, serving_thread_count=1)
    *others, tracker = cluster.start_trackers(4)
    if not IS_CONTROL:
        tracker.stop_process(signal.SIGTERM)
    cluster.run_sowatch("shard", "grow", SHARD_COUNT, trackers=others)
    if IS_CONTROL:
        cluster.wait_until_stable()
        tracker.stop_process(signal.SIGTERM)
    tracker.config["shard_count"] = SHARD_COUNT
    tracker.start_process()
    is_started = tracker.is_started_successfully()
    return is_started, f"the tracker runs: {is_started}; {tracker.read_last_log_line()[-250:]}"


run_test(check_start, seconds=70)
