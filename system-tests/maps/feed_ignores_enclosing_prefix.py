"""maps-10: an operator's PID takes the feed's PID that holds most of its prefixes.

The feed has the operator's three /16 prefixes exactly, and says that north is near east and far
from south. It also has a PID for its routers, with the first /24 of north and of south. With
--control, the routers have the last /24 instead.
"""

from harness.maps import create_cost_map, create_network_map, fetch_cost, publish_maps, write_json
from harness.script import IS_CONTROL, run_test
from topology import start_cluster

OPERATOR_PIDS = {
    "acme:north": ["10.1.0.0/16"],
    "acme:south": ["10.2.0.0/16"],
    "acme:east": ["10.3.0.0/16"],
}


def compute_feed_cost(source, destination):
    return 1 if source == destination else 2 if {source, destination} == {"north", "east"} else 10


def check_feed_costs():
    cluster = start_cluster()
    tracker = cluster.trackers[1]
    publish_maps(
        tracker,
        create_network_map(OPERATOR_PIDS),
        create_cost_map(OPERATOR_PIDS, lambda a, b: 1 if a == b else 10),
    )
    octet = 255 if IS_CONTROL else 0
    feed_pids = {
        "north": ["10.1.0.0/16"],
        "south": ["10.2.0.0/16"],
        "east": ["10.3.0.0/16"],
        "routers": [f"10.1.{octet}.0/24", f"10.2.{octet}.0/24"],
    }
    cluster.run_sowatch(
        "map",
        "push",
        "--isp",
        "acme",
        write_json("network.json", create_network_map(feed_pids)),
        write_json("costs.json", create_cost_map(feed_pids, compute_feed_cost)),
    )
    costs = [fetch_cost(tracker, source, "acme:north") for source in ("acme:east", "acme:south")]
    return costs == [2, 10], f"costs to north from east and from south: {costs}, expected [2, 10]"


run_test(check_feed_costs, seconds=40)
