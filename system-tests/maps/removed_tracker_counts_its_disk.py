"""removed-tracker-locates: a map push must not count the disk of a removed tracker.

A fifth tracker is killed and removed, and its host boots again. Its admin port reaches only two of
the four members. They are no majority, so it must not acknowledge a push.
With --control, it has not been removed, and reaches every member.
"""

from harness.cluster import Cluster
from harness.maps import create_cost_map, create_network_map, publish_maps, push_maps
from harness.partitions import Partition
from harness.script import IS_CONTROL, run_test
from harness.tracker import ADMIN_PORT
from harness.waiting import poll_until, wait_until

PREFIXES_BY_PID = {"a:1": ["10.1.0.0/16"], "b:1": ["10.2.0.0/16"]}
ATTEMPT_SECONDS = 20


def check_push() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    members = cluster.start_trackers(4)
    fifth = cluster.add_tracker(5, [1, 2, 3, 4])
    fifth.start_process()
    cluster.wait_until_stable()
    network = create_network_map(PREFIXES_BY_PID)
    publish_maps(members[0], network, create_cost_map(PREFIXES_BY_PID, lambda a, b: 1))
    fifth.stop_process()
    if not IS_CONTROL:
        cluster.run_sowatch("node", "remove", 5, trackers=members)
        Partition([fifth, *members[:2]], members[2:], ADMIN_PORT)
    headers = members[0].fetch_write_headers()
    fifth.start_process()
    wait_until(fifth.is_alive, "the fifth tracker")

    costs = create_cost_map(PREFIXES_BY_PID, lambda a, b: 1 if a == b else 7)
    responses = []

    def try_push() -> bool:
        responses.append(push_maps(fifth, network, costs, headers=headers))
        return responses[-1][0] == 200

    is_acknowledged = poll_until(try_push, ATTEMPT_SECONDS, 0.05)
    return is_acknowledged == IS_CONTROL, f"the responses: {set(map(str, responses))}"


run_test(check_push, seconds=60, cores=1)
