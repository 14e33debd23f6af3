"""catalogue-2: `publish` exits with 0 and registers nothing if its first tracker is cut off from
the others.

Tracker 1 loses its replication connections; the other two keep the quorum. The operator then
deletes "deleted" and publishes the same file under that name again, and replaces "rollback" with a
second encode, and then with the first one again.
Each publish must fail, or make its content play under the name. With --control, there is no
partition.
"""

import time

from harness.content import list_title_files, write_random_file
from harness.script import IS_CONTROL, run_test
from harness.tracker import REPLICATION_PORT
from harness.waiting import log_message, wait_until
from topology import start_cluster


def check_publishes_during_partition():
    cluster = start_cluster()
    cluster.start_server(1)
    cluster.start_account_service()
    contents = {name: write_random_file(name, 3_000_000) for name in ("deleted", "rollback")}
    second_encode = write_random_file("second-encode", 4_000_000)
    for name in contents:
        cluster.run_sowatch("publish", name, "--bitrate", 4)
        wait_until(
            lambda: cluster.account.fetch_title_id(name) is not None, f"descriptor of {name}"
        )

    if not IS_CONTROL:
        partition = cluster.partition_trackers(cluster.trackers[1], port=REPLICATION_PORT)
    time.sleep(10)
    cluster.run_sowatch("title", "delete", "deleted")
    cluster.run_sowatch(
        "publish", "second-encode", "--name", "rollback", "--replace", "--bitrate", 4
    )
    results = {
        "deleted": cluster.run_sowatch("publish", "deleted", "--bitrate", 4, check=False),
        "rollback": cluster.run_sowatch(
            "publish", "rollback", "--replace", "--bitrate", 4, check=False
        ),
    }
    if not IS_CONTROL:
        partition.reconnect_trackers()
    cluster.wait_until_ready(timeout_s=90)
    time.sleep(10)

    lost_count = 0
    for name, result in results.items():
        content = cluster.read_title(name)
        descriptions = {contents[name]: "the published content", second_encode: "the second encode"}
        log_message(f"watch {name}: {descriptions.get(content, content[:200])}")
        lost_count += result.returncode == 0 and content != contents[name]
    log_message(f"catalogue: {cluster.list_titles()}; files: {list_title_files('content-1')}")
    return lost_count == 0, f"{lost_count} of 2 publishes exited with 0 and had no effect"


run_test(check_publishes_during_partition, seconds=100)
