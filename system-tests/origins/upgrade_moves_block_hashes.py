"""Five trackers in three zones upgrade from the latest release, which placed trees without zones.

Titles are published through both releases between the steps. After each step the operator waits for
`status` to exit with 0, and every tracker must serve every manifest and tree. At the end each tree
must be in three zones. With --control, the cluster starts with the build under test.
"""

import signal

from harness.builds import BUILD, LATEST_RELEASE
from harness.cluster import Cluster
from harness.maps import create_cost_map, create_network_map, publish_maps
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until, read_clock
from hosts import Nginx
from origin_catalogue import compute_manifest_digest, get_manifest_path
from stored_trees import get_tree_path, publish_titles_with_trees

ZONES = ["a", "a", "a", "b", "c"]
TITLE_COUNT = 200
STEP_TITLE_COUNT = 10
PREFIXES_BY_PID = {"a:1": ["10.1.0.0/16"], "b:1": ["10.2.0.0/16"]}


def check_upgrade() -> tuple[bool, str]:
    nginx = Nginx("127.0.30.1")
    first_build = BUILD if IS_CONTROL else LATEST_RELEASE
    cluster = Cluster(shard_count=2, serving_thread_count=1, build=first_build)
    trackers = [
        cluster.add_tracker(index, range(1, len(ZONES) + 1), zone=zone)
        for index, zone in enumerate(ZONES, 1)
    ]
    cluster.found_cluster()
    names = [f"title-{index}" for index in range(TITLE_COUNT)]
    publish_titles_with_trees(trackers[0], nginx.url, names)
    errors, durations_s = [], []
    for tracker in trackers:
        tracker.stop_process(signal.SIGTERM)
        start_time = read_clock()
        tracker.build = BUILD
        tracker.start_process()
        tracker.wait_until_ready()
        for build in (first_build, BUILD):
            if not poll_until(
                lambda: cluster.run_sowatch("status", build=build, check=False).returncode == 0, 90
            ):
                errors.append(f"status fails after the upgrade of {tracker.name}")
                cluster.print_status()
        durations_s.append(round(read_clock() - start_time))
        for publisher in (trackers[0], trackers[-1]):
            new_names = [f"title-{len(names) + index}" for index in range(STEP_TITLE_COUNT)]
            publish_titles_with_trees(publisher, nginx.url, new_names)
            names += new_names
            costs = create_cost_map(PREFIXES_BY_PID, lambda a, b: 1 if a == b else len(names))
            publish_maps(publisher, create_network_map(PREFIXES_BY_PID), costs)
        for reader in trackers:
            for name in names[:10] + names[-2 * STEP_TITLE_COUNT :]:
                for path in (get_manifest_path(name), f"{get_tree_path(name)}?offset=0&length=16"):
                    if (status := reader.call_api("GET", path)[0]) != 200:
                        errors.append(f"{reader.name}: {path[-30:]} of {name} has status {status}")
        log_message(f"{tracker.name} is upgraded; errors: {errors}")
    cluster.wait_until_ready()

    def count_zones(name: str) -> int:
        path = f"metadata/{compute_manifest_digest(name)}.tree"
        return len({t.config["zone"] for t in trackers if (t.data_directory / path).exists()})

    if incomplete_count := sum(count_zones(name) < len(set(ZONES)) for name in names):
        errors.append(f"{incomplete_count} trees are in fewer than three zones")
    return not errors, f"seconds until ready: {durations_s}; errors: {errors[:5]}"


run_test(check_upgrade, seconds=200, cores=2)
