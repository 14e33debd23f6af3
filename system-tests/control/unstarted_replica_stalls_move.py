"""unstarted-voter: a replica that cannot start is fenced and rebuilt, also during a move.

Five trackers hold one shard, and replacement_timeout_seconds is 20. A follower restarts, and gets
an I/O error from the files of that replica; the rest of its disk works. The shard's other follower
is then drained, before the first has become non-voting. Two spare trackers are healthy, so 100 s
later the shard must have three voters without the failed replica.

With --control nobody is drained.
"""

import signal
from typing import Any

from harness.cluster import Cluster
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition, wait_until

GROUP_ID = "shard-0"
TIMEOUT_SECONDS = 100


def check_move() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1, replacement_timeout_seconds=20)
    cluster.start_trackers(5)
    cluster.wait_until_stable()
    leader = cluster.wait_for_leader(GROUP_ID)

    def fetch_group() -> Any:
        groups = cluster.require_status([leader])["groups"]
        return next(group for group in groups if group["id"] == GROUP_ID)

    failed, drained = cluster.get_trackers(set(fetch_group()["voter_ids"]) - {leader.node_id})
    directory = failed.data_directory / "replication" / "groups" / GROUP_ID
    failed.stop_process(signal.SIGTERM)
    run_command("mount --bind -o ro", directory, directory)
    failed.start_process()
    wait_until(failed.is_alive, "the restart")
    require_condition(failed.node_id in fetch_group()["voter_ids"], "the restart was too slow")
    if not IS_CONTROL:
        leader.require_response("PUT", f"/v1/nodes/{drained.node_id}/state", {"state": "draining"})
    is_rebuilt = poll_until(
        lambda: len(set(fetch_group()["voter_ids"]) - {failed.node_id}) == 3, TIMEOUT_SECONDS, 1
    )
    cluster.print_status()
    voter_ids = fetch_group()["voter_ids"]
    return is_rebuilt, f"the replica on {failed.node_id} has failed, and the voters are {voter_ids}"


run_test(check_move, seconds=150)
