"""stateless-account-unconfirmed: an account service with a read-only state directory confirms.

It has stored nothing, so after a restart it grants nothing until a tracker answers. With
--control, the directory is writable.
"""

from harness.cluster import Cluster
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test


def check_confirmations() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    cluster.start_trackers(1)
    cluster.start_server()
    account = cluster.add_account_service()
    state_directory = account.directory / "state"
    state_directory.mkdir()
    run_command("mount -t tmpfs -o", "rw" if IS_CONTROL else "ro", "tmpfs", state_directory)
    account.environment["STATE_DIRECTORY"] = str(state_directory)
    account.start_process()
    account.wait_until_ready()
    cluster.publish_title("film", 1_000_000)
    account.wait_for_descriptor("film")
    warnings = cluster.run_sowatch("policy", "withdraw-title", "film", "--wait", 20).stderr
    warnings += cluster.run_sowatch("subject", "revoke", "alice", "--wait", 20).stderr
    return "has not confirmed" not in warnings, f"warnings: {warnings!r}"


run_test(check_confirmations, seconds=60, cores=0.5)
