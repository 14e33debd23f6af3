"""silent-tracker-stalls-copies: a hung tracker must be removable after a restore.

A backup has no block hashes, so after a restore no tracker has those of TITLE_COUNT titles. One
tracker then hangs: its host accepts connections, and nothing answers. The operator adds a tracker
and removes the hung one, as docs/runbook.md describes. The command must end within WAIT_SECONDS,
and the new tracker must be ready.

With --control, the tracker is killed instead.
"""

import signal

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, read_clock, wait_until
from hosts import Nginx
from stored_trees import publish_titles_with_trees

TITLE_COUNT = 400
WAIT_SECONDS = 90


def check_removal() -> tuple[bool, str]:
    nginx = Nginx("127.0.30.1")
    cluster = Cluster(shard_count=1, serving_thread_count=1, replacement_timeout_seconds=10)
    trackers = cluster.start_trackers(3)
    publish_titles_with_trees(trackers[0], nginx.url, [f"t-{i}" for i in range(TITLE_COUNT)])
    cluster.run_sowatch("backup", "backup.zip")
    cluster.destroy_trackers()
    cluster.found_cluster("backup.zip")

    trackers[2].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    cluster.selected_trackers = trackers[:2]
    new_tracker = cluster.add_tracker(4, [1, 2])
    new_tracker.start_process()
    wait_until(
        lambda: len((cluster.fetch_status(trackers[:2]) or {}).get("nodes", [])) == 4, "the join"
    )
    start_time = read_clock()
    command = ("node", "remove", 3, "--wait", WAIT_SECONDS)
    result = cluster.run_sowatch(*command, check=False, timeout_s=WAIT_SECONDS + 60)
    seconds = read_clock() - start_time
    is_ready = poll_until(new_tracker.is_ready, 10)
    cluster.print_status(trackers[:2])
    return (
        result.returncode == 0 and is_ready,
        f"node remove exits with {result.returncode} after {seconds:.0f} s;"
        f" the new tracker is ready: {is_ready}",
    )


run_test(check_removal, seconds=90, cores=1)
