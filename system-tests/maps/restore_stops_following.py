"""maps-3: after `cluster init --from`, a followed source must return to the upstream's maps.

The cluster polls an ALTO server every second. A backup is taken at cost 10, the upstream changes
the cost, and the backup is restored on emptied trackers. The backup has the subscription, so the
next poll must publish the upstream's cost again.
With --control, the trackers restart with their data instead.
"""

import time
from pathlib import Path

from harness.alto_server import MockAltoServer
from harness.maps import create_cost_map, create_network_map, fetch_cost
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition
from topology import start_cluster

PIDS = {"acme:a": ["10.1.0.0/16"], "beta:a": ["10.2.0.0/16"]}
MAX_TRIAL_COUNT = 12
CONVERGENCE_SECONDS = 45


def check_following():
    cluster = start_cluster()
    upstream = MockAltoServer(
        create_network_map(PIDS),
        create_cost_map(PIDS, lambda a, b: 1 if a == b else 10),
        has_stream=False,
    )
    cluster.run_sowatch("map", "follow", upstream.directory_url, "--poll-seconds", 1)

    def list_costs():
        return [fetch_cost(tracker, "acme:a", "beta:a") for tracker in cluster.trackers.values()]

    require_condition(
        poll_until(lambda: set(list_costs()) == {10}, 30), "the first maps were not followed"
    )
    backup_file = Path("backup.zip")
    cluster.run_sowatch("backup", backup_file)
    for trial in range(1, MAX_TRIAL_COUNT + 1):
        cost = 100 + trial
        upstream.set_cost("acme:a", "beta:a", cost)
        require_condition(
            poll_until(lambda: set(list_costs()) == {cost}, 30), f"cost {cost} was not followed"
        )
        for tracker in cluster.trackers.values():
            tracker.stop_process()
            if not IS_CONTROL:
                tracker.erase_data()
            tracker.start_process()
        if not IS_CONTROL:
            cluster.run_init(backup_file)
        cluster.wait_until_ready()
        time.sleep(2)
        if not poll_until(lambda: set(list_costs()) == {cost}, CONVERGENCE_SECONDS):
            cluster.run_sowatch("map", "show")
            figure = (
                f"restore {trial}: after {CONVERGENCE_SECONDS} s of polls every second, "
                f"the trackers serve cost {list_costs()}, and the upstream {cost}"
            )
            return False, figure
    return True, f"all trackers serve the upstream's cost after each of {MAX_TRIAL_COUNT} restores"


run_test(check_following, seconds=600)
