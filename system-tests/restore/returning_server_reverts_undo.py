"""returned-revocation: an acknowledged `subject revoke --undo` must stay in force.

A user is revoked after the last backup, and the trackers are then lost while the one server is
down. After the restore the operator repeats the lost revocation, and later undoes it. The server
then returns. The user must not be revoked again. With --control, the server returns before the
undo.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from topology import create_cluster

SUBJECT = "alice"
# Longer than two polls of the revocations.
POLL_SECONDS = 12


def check_undo() -> tuple[bool, str]:
    cluster = create_cluster(shard_count=1)
    cluster.start_trackers(1)
    server = cluster.start_server()

    def restart_server() -> None:
        server.start_process()
        server.wait_until_ready()
        time.sleep(POLL_SECONDS)

    def list_subjects() -> list[str]:
        return list(cluster.call_api("GET", "/v1/revocations")["subjects"])

    cluster.run_sowatch("backup", "backup.zip")
    result = cluster.run_sowatch("subject", "revoke", SUBJECT, "--wait", 30)
    require_condition("warning" not in result.stderr, "the server has not stored the revocation")
    server.stop_process()
    cluster.destroy_trackers()
    cluster.found_cluster("backup.zip")
    cluster.run_sowatch("subject", "revoke", SUBJECT, "--wait", 0)
    if IS_CONTROL:
        restart_server()
    cluster.run_sowatch("subject", "revoke", SUBJECT, "--undo")
    require_condition(not list_subjects(), "the undo has no effect")
    if IS_CONTROL:
        time.sleep(POLL_SECONDS)
    else:
        restart_server()
    subjects = list_subjects()
    return not subjects, f"revoked subjects after the undo and the server's return: {subjects}"


run_test(check_undo, seconds=60, cores=0.5)
