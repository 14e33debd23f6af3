"""Viewers of both histories keep playing through a divergence, and a withdrawal stops only the
viewers of its own title, although two titles have one id.

With `lost`, the lost title is withdrawn, and otherwise the trackers' title of the same id. With
--control, the trackers lose nothing.
"""

import time

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import read_clock
from topology import (
    Player,
    publish_title,
    restore_trackers,
    start_cluster,
    start_services,
    stop_services,
    wait_for_report,
)

BYTE_COUNT = 120_000_000


def check_playback():
    cluster = start_cluster()
    first, account = cluster.start_server(), cluster.start_account_service()
    contents = {"lost": publish_title(cluster, "lost", byte_count=BYTE_COUNT)}
    account.wait_for_descriptor("lost", 1)
    time.sleep(6)
    if not IS_CONTROL:
        stop_services(first, account)
        restore_trackers(cluster, None)
    second = cluster.start_server(2)
    contents["rival"] = publish_title(
        cluster, "rival", "--content-directory", second.content_directory, byte_count=BYTE_COUNT
    )
    if not IS_CONTROL:
        start_services(first, account)
        wait_for_report(cluster, "lost", 2)
    time.sleep(6)
    players = {name: Player(cluster, name, content) for name, content in contents.items()}
    time.sleep(15)
    withdrawn, kept = ("lost", "rival") if VARIANT == "lost" else ("rival", "lost")
    cluster.run_sowatch("policy", "withdraw-title", withdrawn)
    deadline_s = read_clock() + 60
    time.sleep(80)
    late_count = sum(
        is_correct and start_s > deadline_s for start_s, _, is_correct in players[withdrawn].reads
    )
    failure_count = players[kept].count_failures()
    is_opened = cluster.start_viewer(kept).read_range(0, 1000)[1] == contents[kept][:1000]
    return (
        not late_count and not failure_count and is_opened,
        f"{late_count} late reads of {withdrawn}; {failure_count} of {len(players[kept].reads)}"
        f" reads of {kept} failed; a new viewer opens it: {is_opened}",
    )


run_test(check_playback, seconds=160, cores=1, variants=("lost",))
