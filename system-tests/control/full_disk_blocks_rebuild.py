"""control-9: a dead tracker's replicas must be rebuilt while a healthy spare tracker exists.

Five trackers hold six shards. The disk of tracker 5 fills up, and tracker 3 dies. Trackers 1, 2 and
4 are healthy, so every group of tracker 3 can be rebuilt. replacement_timeout_seconds is 20, and
the check is 100 s after the death. With --control, the disk does not fill up.
"""

from harness.disks import fill_disk
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until
from topology import create_cluster

NODE_IDS = [1, 2, 3, 4, 5]
HEALTHY_IDS = [1, 2, 4]
TIMEOUT_SECONDS = 100


def list_unrepaired_group_ids(cluster):
    status = cluster.require_status(cluster.get_trackers(HEALTHY_IDS))
    return [group["id"] for group in status["groups"] if len(set(group["voter_ids"]) - {3}) < 3]


def check_repair():
    cluster = create_cluster(replacement_timeout_seconds=20)
    cluster.start_trackers(len(NODE_IDS))
    cluster.wait_until_stable(NODE_IDS)
    # A group with replicas on both faulty trackers may lose its quorum, so it is not judged.
    judged_ids = {
        group["id"]
        for group in cluster.require_status()["groups"]
        if "3" in group["roles"] and "5" not in group["roles"]
    }
    if not IS_CONTROL:
        fill_disk(cluster.trackers[5].disk_directory)
    cluster.trackers[3].stop_process()
    poll_until(lambda: judged_ids.isdisjoint(list_unrepaired_group_ids(cluster)), TIMEOUT_SECONDS)
    cluster.print_status(cluster.get_trackers(HEALTHY_IDS))
    unrepaired_ids = judged_ids.intersection(list_unrepaired_group_ids(cluster))
    figure = (
        f"groups with a quorum that lack three live voters after {TIMEOUT_SECONDS} s: "
        f"{len(unrepaired_ids)} of {len(judged_ids)}"
    )
    return not unrepaired_ids, figure


run_test(check_repair, seconds=80)
