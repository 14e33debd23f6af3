"""maps-20: patches whose result is within 10,000 PIDs are accepted.

A map has 10,000 PIDs, as after `map import --max-groups 10000`. A network patch replaces one PID
with another, and a cost patch gives the new one a cost. `map check` runs the code of a push. With
--control, the map has 9,999 PIDs.
"""

from harness.maps import COST_TYPE, create_network_map, write_json
from harness.processes import run_sowatch
from harness.script import IS_CONTROL, run_test


def check_patches():
    pids = {
        f"AS{index}": [f"10.{index >> 8}.{index & 255}.0/24"]
        for index in range(9_999 if IS_CONTROL else 10_000)
    }
    result = run_sowatch(
        "map",
        "check",
        write_json("network.json", create_network_map(pids)),
        write_json(
            "costs.json", {"meta": {"cost-type": COST_TYPE}, "cost-map": {"AS1": {"AS1": 1}}}
        ),
        "--network-patch",
        write_json(
            "network-patch.json", {"network-map": {"AS0": None, "AS64500": {"ipv4": pids["AS0"]}}}
        ),
        "--cost-patch",
        write_json("cost-patch.json", {"cost-map": {"AS64500": {"AS64500": 1}}}),
        check=False,
        java_options="-Xmx3g",
    )
    first_line = (result.stderr.strip() or result.stdout).splitlines()[0]
    return (
        result.returncode == 0,
        f"{len(pids)} PIDs before and after; exit status {result.returncode}: {first_line}",
    )


run_test(check_patches, seconds=5)
