"""unadopted-viewer: the viewer of a lost title that was not adopted plays on after the withdrawal
of its name.

The viewer has the lost edition in its cache. The operator discards it, and withdraws the name. With
--control, the edition is imported.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import read_clock, require_condition
from topology import (
    BACKUP_FILE,
    Player,
    publish_title,
    restore_trackers,
    start_cluster,
    wait_for_report,
)


def check_withdrawal():
    cluster = start_cluster()
    cluster.start_server()
    account = cluster.start_account_service()
    publish_title(cluster, "film")
    cluster.run_sowatch("backup", BACKUP_FILE)
    content = publish_title(cluster, "film", "--replace", edition=2, byte_count=100_000_000)
    time.sleep(8)
    account.wait_for_descriptor("film", 1)
    peer = cluster.start_viewer("film")
    require_condition(peer.read_file(timeout_s=200)[1] == content, "the peer lacks edition 2")
    restore_trackers(cluster)
    wait_for_report(cluster, "film", 2)
    player = Player(cluster, "film", content)
    time.sleep(10)
    cluster.run_sowatch("catalogue", "import" if IS_CONTROL else "discard")
    cluster.run_sowatch("policy", "withdraw-title", "film")
    deadline_s = read_clock() + 60
    time.sleep(85)
    late_count = sum(is_correct and start_s > deadline_s for start_s, _, is_correct in player.reads)
    is_cache_read = peer.read_range(0, 1000, timeout_s=10)[1] == content[:1000]
    return (
        not late_count and not is_cache_read,
        f"{late_count} reads succeed over 60 s after the withdrawal;"
        f" a viewer reads its own cache after 85 s: {is_cache_read}",
    )


run_test(check_withdrawal, seconds=200, cores=1)
