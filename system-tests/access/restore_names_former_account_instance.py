"""former-instance-after-restore: `withdraw-title` names no account service that has confirmed.

The account service restarts after the last backup, and runs on through a restore. With --control,
it does not restart.
"""

import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test

# Longer than two polls of the catalogue.
POLL_SECONDS = 12


def check_confirmations() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    cluster.start_trackers(1)
    cluster.start_followers(1)
    cluster.publish_title("film", 1_000_000)
    cluster.account.wait_for_descriptor("film")
    cluster.run_sowatch("backup", "backup.zip")
    if not IS_CONTROL:
        cluster.account.stop_process(signal.SIGTERM)
        cluster.account.start_process()
        cluster.account.wait_until_ready()
    time.sleep(POLL_SECONDS)
    cluster.destroy_trackers()
    cluster.found_cluster("backup.zip")
    time.sleep(POLL_SECONDS)
    warnings = cluster.run_sowatch("policy", "withdraw-title", "film", "--wait", 20).stderr
    return "has not confirmed" not in warnings, f"warnings: {warnings!r}"


run_test(check_confirmations, seconds=80, cores=0.5)
