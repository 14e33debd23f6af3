"""A cluster whose trackers all restart on other addresses, with corrected seeds, loses nothing.

Tracker 4 is in no `seeds` list. The first restart gives each a new address, and the second each the
former address of another. Before the third, the control leader's disk is emptied.
"""

from harness.cluster import Cluster
from harness.content import create_registration
from harness.script import run_test
from harness.tracker import REPLICATION_PORT
from harness.waiting import poll_until

HOST_NUMBERS = [(11, 12, 13, 14), (12, 13, 14, 11), (21, 12, 11, 13)]
TIMEOUT_SECONDS = 90


def check_moves() -> tuple[bool, str]:
    cluster = Cluster(shard_count=2)
    seeds = cluster.start_trackers(3)
    trackers = [*seeds, cluster.add_tracker(4, [1, 2, 3])]
    trackers[3].start_process()
    cluster.wait_until_stable()
    for index, numbers in enumerate(HOST_NUMBERS):
        cluster.call_api("POST", "/v1/titles", create_registration(f"film-{index}"))
        leader = cluster.wait_for_leader()
        for tracker, number in zip(trackers, numbers):
            tracker.stop_process()
            tracker.change_address(f"{cluster.tracker_network}.{number}")
        if index == 2:
            leader.erase_data()
        for tracker in trackers:
            tracker.config["seeds"] = {
                seed.node_id: f"{seed.address}:{REPLICATION_PORT}" for seed in seeds
            }
            tracker.start_process()
        if not poll_until(lambda: cluster.is_stable(cluster.trackers), TIMEOUT_SECONDS, 1):
            cluster.print_status()
            return False, f"not ready {TIMEOUT_SECONDS} s after the move to {numbers}"
    counts = [len(tracker.list_records()) for tracker in trackers]
    return set(counts) == {len(HOST_NUMBERS)}, f"the trackers have {counts} titles"


run_test(check_moves, seconds=150, cores=2)
