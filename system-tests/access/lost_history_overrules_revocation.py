"""repeated-revocation-sequence: a lost history neither ends nor hides a later revocation.

After the last backup, a user is revoked and released. One follower is down while the trackers are
restored and the user is revoked again. It returns during an outage of the trackers, in which the
account service asks the server. That follower is the server, or in the variant the account service.
With --control, there is no revocation and undo after the backup.
"""

import signal
import time

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import poll_until
from topology import TITLE, User, start_cluster

# Longer than two polls of the revocations.
POLL_SECONDS = 12
REVOCATION_SECONDS = 60


def check_revocation() -> tuple[bool, str]:
    cluster, provider = start_cluster(tracker_count=1)
    cluster.publish_title(TITLE, 1_000_000)
    alice, bob = User(cluster, provider, "alice"), User(cluster, provider, "bob")
    cluster.run_sowatch("backup", "backup.zip")
    if not IS_CONTROL:
        cluster.run_sowatch("subject", "revoke", "alice", "--wait", 30)
        cluster.run_sowatch("subject", "revoke", "alice", "--undo")
    time.sleep(POLL_SECONDS)
    follower = cluster.account if VARIANT == "account" else cluster.servers[1]
    follower.stop_process(signal.SIGTERM)
    cluster.destroy_trackers()
    cluster.found_cluster("backup.zip")
    time.sleep(POLL_SECONDS)
    cluster.run_sowatch("subject", "revoke", "alice", "--wait", 0)
    time.sleep(POLL_SECONDS)
    cluster.trackers[1].stop_process()
    follower.start_process()
    poll_until(follower.is_alive, 60)
    for _ in range(REVOCATION_SECONDS // 2):
        # Each request for the title can start a probe of its server.
        is_other_granted = bob.probe_account(cluster.account)
        time.sleep(2)
    is_granted = alice.probe_account(cluster.account)
    return (is_granted, is_other_granted) == (False, True), (
        f"the account service grants the revoked user: {is_granted}; another: {is_other_granted}"
    )


run_test(check_revocation, seconds=170, cores=0.5, variants=["account"])
