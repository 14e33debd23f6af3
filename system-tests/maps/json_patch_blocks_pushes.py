"""maps-5: a small JSON patch to a large PID completes, and does not block other pushes for minutes.

One PID has 500,000 prefixes, like `@other` after `map import --max-groups`. `map push
--network-patch` adds 3,000 prefixes to it, one operation each (230 kB). The command gets 120 s, and
is then killed; a one-cost patch follows, and gets 60 s.
With --control, the same change is pushed as a full network map (10 MB).
"""

import time

from harness.maps import create_cost_map, create_network_map, publish_maps, write_json
from harness.script import IS_CONTROL, run_test
from topology import start_cluster

PREFIX_COUNT = 500_000
OPERATION_COUNT = 3_000


def format_prefix(index):
    return f"{20 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24"


def check_pushes():
    cluster = start_cluster(heap="2g")
    pids = {"AS64500": ["10.1.0.0/16"], "@other": list(map(format_prefix, range(PREFIX_COUNT)))}
    publish_maps(
        cluster.trackers[1],
        create_network_map(pids),
        create_cost_map(pids, lambda a, b: 1 if a == b else 10),
    )
    added_prefixes = list(map(format_prefix, range(PREFIX_COUNT, PREFIX_COUNT + OPERATION_COUNT)))
    if IS_CONTROL:
        pids["@other"] += added_prefixes
        arguments = [write_json("network.json", create_network_map(pids))]
    else:
        patch = [
            {"op": "add", "path": "/network-map/@other/ipv4/-", "value": prefix}
            for prefix in added_prefixes
        ]
        arguments = ["--network-patch", write_json("patch.json", patch)]
    cost_patch_file = write_json("costs.json", {"cost-map": {"AS64500": {"@other": 20}}})
    outcomes, is_kept = [], True
    for name, push_arguments, timeout_s in (
        (f"{OPERATION_COUNT} added prefixes", arguments, 120),
        ("the next push of one cost", ["--cost-patch", cost_patch_file], 60),
    ):
        start_time = time.monotonic()
        result = cluster.run_sowatch(
            "map", "push", *push_arguments, timeout_s=timeout_s, check=False
        )
        outcome = "no answer" if result.returncode < 0 else f"exit status {result.returncode}"
        outcomes.append(f"{name}: {outcome} after {time.monotonic() - start_time:.1f} s")
        is_kept &= result.returncode == 0
    return is_kept, "; ".join(outcomes)


run_test(check_pushes, seconds=70)
