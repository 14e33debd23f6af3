"""reused-request-id: a write that gets status 200 must have taken effect.

A script sends all its writes with one Sowatch-Request-Id, such as its job's id, each with a current
Sowatch-Base-Revision. It writes twice to each subject. Each second write must either take effect or
be refused.
With --control, each write has its own id.
"""

from harness.cluster import Cluster
from harness.content import create_registration
from harness.maps import create_cost_map, create_network_map, fetch_cost, push_maps
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition


def check_writes():
    [tracker] = Cluster(shard_count=1).start_trackers(1)

    def fetch_headers():
        headers = tracker.fetch_write_headers()
        return headers if IS_CONTROL else {**headers, "Sowatch-Request-Id": "job-1"}

    def send_write(method, path, body=None):
        return tracker.call_api(method, path, body, headers=fetch_headers())[0]

    def push_cost(cost):
        network = create_network_map({"a": ["0.0.0.0/1"], "b": ["128.0.0.0/1"]})
        costs = create_cost_map("ab", lambda source, target: 1 if source == target else cost)
        return push_maps(tracker, network, costs, headers=fetch_headers())[0]

    first_statuses = [
        send_write("POST", "/v1/titles", create_registration("film")),
        send_write("PUT", "/v1/policy/server-price", {"server_price": 3}),
        push_cost(3),
    ]
    require_condition(first_statuses[0] == 200, f"the first writes got {first_statuses}")
    statuses = {
        "withdrawal": send_write("PUT", "/v1/policy/withdrawn-titles/film"),
        "price": send_write("PUT", "/v1/policy/server-price", {"server_price": 4}),
        "map": push_cost(4),
    }
    is_applied = {
        "withdrawal": tracker.list_records()[0][2] == "withdrawn",
        "price": tracker.require_response("GET", "/v1/policy")["server_price"] == 4,
        "map": fetch_cost(tracker, "a", "b") == 4,
    }
    lost_writes = [name for name in statuses if statuses[name] == 200 and not is_applied[name]]
    return not lost_writes, f"statuses: {statuses}; acknowledged without effect: {lost_writes}"


run_test(check_writes, seconds=15, cores=0.5)
