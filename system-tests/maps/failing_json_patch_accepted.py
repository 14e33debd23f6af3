"""maps-15: a JSON patch is refused exactly if one of its operations fails by RFC 6902.

With --control, two simpler patches are pushed.
"""

from harness.maps import create_cost_map, create_network_map, publish_maps, write_json
from harness.script import IS_CONTROL, run_test
from topology import start_cluster

PIDS = {"acme:north": ["10.1.0.0/16"], "beta:south": ["10.2.0.0/16"]}
CHANGE = {"op": "replace", "path": "/cost-map/acme:north/beta:south", "value": 9}
# Each case is (description, option, patch, whether RFC 6902 accepts it).
TRIGGER_CASES = [
    (
        "remove a misspelled PID",
        "--network-patch",
        [{"op": "remove", "path": "/network-map/acme:nroth"}],
        False,
    ),
    (
        "remove a misspelled row",
        "--cost-patch",
        [{"op": "remove", "path": "/cost-map/acme:nroth"}],
        False,
    ),
    (
        "replace a cost without the /cost-map prefix",
        "--cost-patch",
        [{**CHANGE, "path": "/acme:north/beta:south"}],
        False,
    ),
    (
        "a failing test of /cost_map guards a change",
        "--cost-patch",
        [{"op": "test", "path": "/cost_map/acme:north/beta:south", "value": 999}, CHANGE],
        False,
    ),
    (
        "test a PID against its exported value",
        "--network-patch",
        [{"op": "test", "path": "/network-map/acme:north", "value": {"ipv4": ["10.1.0.0/16"]}}],
        True,
    ),
]
CONTROL_CASES = [
    (
        "remove a misspelled cost",
        "--cost-patch",
        [{"op": "remove", "path": "/cost-map/acme:nroth/beta:south"}],
        False,
    ),
    ("replace a cost", "--cost-patch", [CHANGE], True),
]


def check_patches():
    cluster = start_cluster()
    publish_maps(
        cluster.trackers[1],
        create_network_map(PIDS),
        create_cost_map(PIDS, lambda a, b: 1 if a == b else 10),
    )
    cases, wrong_count = CONTROL_CASES if IS_CONTROL else TRIGGER_CASES, 0
    for description, option, patch, is_valid in cases:
        result = cluster.run_sowatch(
            "map", "push", option, write_json("patch.json", patch), check=False
        )
        print(f"{description}: exit status {result.returncode}, expected {int(not is_valid)}")
        wrong_count += (result.returncode == 0) != is_valid
    return wrong_count == 0, f"{wrong_count} of {len(cases)} patches had the wrong outcome"


run_test(check_patches, seconds=60)
