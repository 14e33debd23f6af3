"""unknown-file: a server that has a lost title's file but not its record confirms the title's
withdrawal, and goes on delivering it.

Server 2 shares the content directory, and first starts after the restore. With --control, the
backup has the title.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.server import fetch_title_resource
from topology import BACKUP_FILE, publish_title, restore_trackers, start_cluster, wait_for_report


def check_withdrawal():
    cluster = start_cluster()
    first = cluster.start_server()
    account = cluster.start_account_service()
    cluster.run_sowatch("backup", BACKUP_FILE)
    content = publish_title(cluster, "film")
    if IS_CONTROL:
        cluster.run_sowatch("backup", "later.zip")
    descriptor = account.wait_for_descriptor("film", 1)
    time.sleep(6)
    restore_trackers(cluster, "later.zip" if IS_CONTROL else BACKUP_FILE)
    if not IS_CONTROL:
        wait_for_report(cluster, "film", 2)
    second = cluster.start_server(2, content_directory=first.content_directory)
    result = cluster.run_sowatch("policy", "withdraw-title", "film", check=False)
    is_named = "server-2" in result.stdout + result.stderr
    time.sleep(61)
    status, body = fetch_title_resource(second.config["listen_address"], descriptor, "pieces/0")
    return (
        body != content,
        f"61 s after the withdrawal, server 2 answers {status}; the command named it: {is_named}",
    )


run_test(check_withdrawal, seconds=110, cores=0.5)
