"""maps-7: a failing server becomes the last choice, also if the map has a large cost between two
other PIDs.

One pair of unrelated PIDs has the cost 4294967295, a usual value for "no route". Two servers run at
two sites. Each of 10 unmapped viewers reports its server as UNREACHABLE and asks for a repair, 3
times. With --control, that cost is 1000.
"""

import time

from harness.maps import create_cost_map, create_network_map, publish_maps
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from topology import create_attested_client, register_title, start_cluster, start_source

PIDS = {
    "east:dc": ["10.1.0.0/16"],
    "west:dc": ["10.2.0.0/16"],
    "acme:a": ["10.3.0.0/16"],
    "beta:a": ["10.4.0.0/16"],
}


def check_repairs():
    cluster = start_cluster()
    costs = create_cost_map(PIDS, lambda a, b: 1 if a == b else 10)
    costs["cost-map"]["acme:a"]["beta:a"] = 1000 if IS_CONTROL else 4294967295
    publish_maps(cluster.trackers[1], create_network_map(PIDS), costs)
    title_id = register_title(cluster)
    time.sleep(10)  # A new cluster moves its leaders once.
    for index in (1, 2):
        start_source(cluster, title_id, index, f"10.{index}.0.1", is_server=True)
    viewers = [
        create_attested_client(cluster, title_id, 1000 + index, f"198.51.100.{index}")
        for index in range(1, 11)
    ]
    failing_id = viewers[0].request_source("JOIN")
    require_condition(failing_id in (1, 2), f"the first join got {failing_id}")
    repair_count = wrong_count = 0
    for viewer in viewers:
        sources = [viewer.request_source("JOIN")]
        while sources[-1] == failing_id and len(sources) <= 3:
            time.sleep(0.3)
            sources.append(
                viewer.request_source(
                    "REPAIR", failures=[[failing_id, "UNREACHABLE"]], is_urgent=True
                )
            )
            repair_count += 1
            wrong_count += sources[-1] != 3 - failing_id
        print(f"viewer {viewer.peer_id} got sources {sources}")
    return (
        wrong_count == 0,
        f"{wrong_count} of {repair_count} repairs did not name the healthy, idle server",
    )


run_test(check_repairs, seconds=50)
