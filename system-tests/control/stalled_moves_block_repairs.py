"""stalled-move-limit: groups with a quorum must be rebuilt while others have none.

Five trackers hold ten shards, and replacement_timeout_seconds is 20. Tracker 5 dies. While two of
its replicas are being rebuilt, a second tracker dies that is in both of those groups, so they lose
their quorum. The control group keeps its own, and three trackers are healthy. Each group that has a
leader must have three live voters 90 s later.

With --control the second tracker dies before any rebuild has started.
"""

from typing import Any

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition, wait_until

FIRST_DEAD_ID = 5
TIMEOUT_SECONDS = 90


def find_common_member(cluster: Cluster) -> int | None:
    """Returns a voter of both groups whose replicas are moving, if there are two."""
    groups = [each for each in cluster.require_status()["groups"] if len(each["roles"]) > 3]
    if len(groups) != 2 or any(len(group["voter_ids"]) != 2 for group in groups):
        return None
    return max(set(groups[0]["voter_ids"]) & set(groups[1]["voter_ids"]), default=None)


def check_repairs() -> tuple[bool, str]:
    cluster = Cluster(shard_count=10, serving_thread_count=1, replacement_timeout_seconds=20)
    cluster.start_trackers(5)
    cluster.wait_until_stable()
    cluster.trackers[FIRST_DEAD_ID].stop_process()
    second_id = (
        4 if IS_CONTROL else wait_until(lambda: find_common_member(cluster), "two moves", 60, 0.02)
    )
    cluster.trackers[second_id].stop_process()
    live_ids = {tracker.node_id for tracker in cluster.list_running_trackers()}

    def list_led_groups() -> list[Any]:
        groups = cluster.require_status()["groups"]
        return [group for group in groups if group["leader_id"] in live_ids]

    def list_unrepaired_ids() -> list[str]:
        return [each["id"] for each in list_led_groups() if set(each["voter_ids"]) != live_ids]

    poll_until(lambda: not list_unrepaired_ids(), TIMEOUT_SECONDS, 5)
    cluster.print_status()
    require_condition(cluster.find_leader(), "the control group has no leader")
    unrepaired_ids = list_unrepaired_ids()
    return (
        not unrepaired_ids,
        f"{len(unrepaired_ids)} of {len(list_led_groups())} groups with a leader lack three live "
        f"voters {TIMEOUT_SECONDS} s after the second death: {unrepaired_ids}",
    )


run_test(check_repairs, seconds=150, cores=2)
