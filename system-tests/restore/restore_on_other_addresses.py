"""restore-6: after a restore on trackers with other addresses, running servers never register, and
nothing reports it.

The runbook says that the new trackers' "number, addresses and shard count may differ", and that no
procedure restarts a server. Here the admin URLs stay the same, as with DNS names, and only the
datagram and replication addresses change. The server must register with the new trackers, and a new
title must play.

With --control, the new trackers have the old addresses.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until
from topology import create_cluster, publish_title, push_generated_map

REGISTRATION_TIMEOUT_S = 120


def check_registration():
    cluster = create_cluster()
    old_trackers = cluster.start_trackers()
    server = cluster.start_server(1)
    account = cluster.start_account_service()
    publish_title(cluster, "film")
    push_generated_map(cluster)
    account.wait_for_descriptor("film")
    cluster.run_sowatch("backup", "backup.zip")
    cluster.destroy_trackers()

    new_cluster = create_cluster(
        "new-", tracker_network=cluster.tracker_network if IS_CONTROL else "127.2.10"
    )
    trackers = [
        new_cluster.add_tracker(old.node_id, [1, 2, 3], admin=old.config["admin"])
        for old in old_trackers
    ]
    new_cluster.found_cluster("backup.zip")
    restore_time = time.monotonic()

    def count_live_servers():
        return sum(
            each["state"] == "live"
            for each in trackers[0].require_response("GET", "/v1/servers")["servers"]
        )

    live_count = poll_until(count_live_servers, REGISTRATION_TIMEOUT_S)
    elapsed_s = time.monotonic() - restore_time
    content = publish_title(cluster, "episode")
    status, body = cluster.start_viewer("episode").read_range(0, len(content))
    log_message(f"watch episode: {'correct bytes' if body == content else (status, body)}")
    result = new_cluster.print_status()
    figure = (
        f"{live_count} of 1 running servers registered {elapsed_s:.0f} s after the restore; a"
        f" new title plays: {body == content}; `status` exits with {result.returncode}; the"
        f" server reports ready: {server.is_ready()}"
    )
    return live_count == 1 and body == content, figure


run_test(check_registration, seconds=70)
