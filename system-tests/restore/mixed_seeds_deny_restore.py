"""mixed-seeds-init: `cluster init --from` reports a restore that it has made, also if the disks
were lost in the middle of an upgrade (docs/runbook.md: Back up and restore).

One of three trackers has been upgraded from the latest release. All lose their disks, and start
again with the release that they had. With --control, none has been upgraded.
"""

import signal

from harness.builds import BUILD, LATEST_RELEASE
from harness.cluster import Cluster
from harness.content import create_registration
from harness.script import IS_CONTROL, run_test


def check_restore() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, build=LATEST_RELEASE)
    trackers = cluster.start_trackers()
    cluster.call_api("POST", "/v1/titles", create_registration("film"))
    cluster.run_sowatch("backup", "backup.zip")
    if not IS_CONTROL:
        trackers[1].stop_process(signal.SIGTERM)
        trackers[1].build = BUILD
        trackers[1].start_process()
        cluster.wait_until_ready()
    cluster.destroy_trackers()
    for tracker in trackers:
        tracker.start_process()
    result = cluster.run_init("backup.zip", check=False)
    assert result is not None
    cluster.wait_until_ready()
    return result.returncode == 0, (
        f"init exits with {result.returncode}: {(result.stdout + result.stderr).strip()[:160]}; "
        f"the cluster then has {cluster.list_titles()}"
    )


run_test(check_restore, seconds=90, cores=1)
