"""control-12: once `status` exits with 0, restarting one tracker must not stop a group.

Writes to the control leader's disk hang (fsfreeze on a loop device of this script) for 40 s, during
which titles are registered. If `status` still exits with 0, another tracker restarts as the runbook
describes, and 45 s later every group must have a leader. With --control, the disk does not hang. It
also requires loop devices and e2fsprogs.
"""

import signal
import time

from harness.content import create_registration
from harness.disks import freeze_disk, mount_loop_device
from harness.script import IS_CONTROL, run_test
from topology import create_cluster

NODE_IDS = [1, 2, 3]
HANG_SECONDS = 40
TIMEOUT_SECONDS = 45


def register_title(tracker, name):
    return tracker.call_api("POST", "/v1/titles", create_registration(name))[0] == 200


def restart_and_write(cluster, restarted_tracker, other_tracker):
    for index in range(HANG_SECONDS // 4):
        register_title(other_tracker, f"title-{index}")
        time.sleep(4)
    if cluster.print_status([other_tracker]).returncode != 0:
        return True, "status reports the fault, so no restart follows"
    restarted_tracker.stop_process(signal.SIGTERM)
    restarted_tracker.start_process()
    time.sleep(TIMEOUT_SECONDS)
    is_writable = register_title(other_tracker, "after-restart")
    cluster.print_status([other_tracker])
    groups = cluster.require_status([other_tracker])["groups"]
    stopped_count = sum(
        "leader" not in group["roles"].values() or (group["id"] == "control" and not is_writable)
        for group in groups
    )
    figure = (
        f"groups without a working leader {TIMEOUT_SECONDS} s after the restart:"
        f" {stopped_count} of 7"
    )
    return stopped_count == 0, figure


def check_hung_disk():
    cluster = create_cluster()
    for tracker in cluster.add_trackers(len(NODE_IDS)):
        mount_loop_device(tracker.disk_directory, 128)
    cluster.found_cluster()
    cluster.wait_until_stable(NODE_IDS)
    leader = cluster.wait_for_leader()
    followers = [tracker for tracker in cluster.trackers.values() if tracker is not leader]
    if IS_CONTROL:
        return restart_and_write(cluster, *followers)
    with freeze_disk(leader.disk_directory):
        return restart_and_write(cluster, *followers)


run_test(check_hung_disk, seconds=90)
