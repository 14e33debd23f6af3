"""backup-no-failover: one lost manifest and one paused tracker must not prevent a backup.

`backup` must write a file with every other manifest, name the title and exit with 1. A restore from
that file must have the other titles. With --control, no manifest is lost, and it exits with 0.
"""

import signal
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import describe_result
from harness.script import IS_CONTROL, run_test
from hosts import Nginx
from origin_catalogue import compute_manifest_digest, list_lost_names, publish_titles

TITLE_COUNT = 50


def check_backup() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    trackers = cluster.start_trackers(3)
    names = [f"title-{index}" for index in range(TITLE_COUNT)]
    publish_titles(trackers[0], Nginx("127.0.30.1").url, names)
    cluster.wait_until_ready()
    expected_names = [] if IS_CONTROL else names[:1]
    for tracker in trackers:
        tracker.send_signal(signal.SIGSTOP)
        for name in expected_names:
            digest = compute_manifest_digest(name)
            (tracker.data_directory / f"metadata/{digest}.manifest.gz").unlink()
    for tracker in trackers[:2]:
        tracker.send_signal(signal.SIGCONT)
    cluster.wait_for_leader()

    result = cluster.run_sowatch("backup", "backup.zip", check=False, timeout_s=200)
    if not Path("backup.zip").exists():
        return False, f"no backup: {describe_result(result)}"
    cluster.destroy_trackers()
    cluster.found_cluster("backup.zip")
    lost_names = list_lost_names(trackers[0], names)
    return (
        lost_names == expected_names
        and result.returncode == len(expected_names)
        and all(f'"{name}"' in result.stderr for name in expected_names),
        f"{describe_result(result)}; without a manifest after the restore: {lost_names}",
    )


run_test(check_backup, seconds=70, cores=1)
