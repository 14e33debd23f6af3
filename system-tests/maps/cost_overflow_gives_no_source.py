"""maps-8: an unmapped viewer gets a source with any map whose costs are within 0 to 1e30.

Costs are prices for one byte (1e-12 inside a PID, 1e-11 between PIDs), and one unrelated pair has
the highest cost, 1e30. An idle server and an idle peer hold the title. With --control, that pair
has the cost 1e-9.
"""

from harness.maps import create_cost_map, create_network_map, publish_maps
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition
from topology import create_attested_client, register_title, start_cluster, start_source

PIDS = {
    "east:dc": ["10.1.0.0/16"],
    "west:dc": ["10.2.0.0/16"],
    "acme:a": ["10.3.0.0/16"],
    "beta:a": ["10.4.0.0/16"],
}


def check_sources():
    cluster = start_cluster()
    costs = create_cost_map(PIDS, lambda a, b: 1e-12 if a == b else 1e-11)
    costs["cost-map"]["acme:a"]["beta:a"] = 1e-9 if IS_CONTROL else 1e30
    publish_maps(cluster.trackers[1], create_network_map(PIDS), costs)
    title_id = register_title(cluster)
    start_source(cluster, title_id, 1, "10.1.0.1", is_server=True)
    start_source(cluster, title_id, 2, "10.2.0.1")
    mapped_viewer = create_attested_client(cluster, title_id, 999, "10.3.0.1")
    require_condition(
        poll_until(
            lambda: mapped_viewer.request_source("JOIN", 0) and mapped_viewer.map_version == 1, 30
        ),
        "a mapped viewer gets no list",
    )
    results = [
        create_attested_client(
            cluster, title_id, 1000 + index, f"198.51.100.{index}"
        ).request_source("JOIN", 5)
        for index in range(1, 6)
    ]
    refused_count = sum(result not in (1, 2) for result in results)
    figure = (
        f"{refused_count} of {len(results)} unmapped viewers got no source in 5 s; answers:"
        f" {set(results)}"
    )
    return refused_count == 0, figure


run_test(check_sources, seconds=25)
