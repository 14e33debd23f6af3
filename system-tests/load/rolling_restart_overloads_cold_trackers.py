"""cold-restart: the runbook's rolling restart does not overload trackers that are a third busy.

Three trackers of one CPU each serve 50,000 viewers: the ratio of "Sizing" in docs/performance.md.
Each is stopped with SIGTERM and started again, and the next follows once `sowatch status` exits
with 0. Every 10 s must have 60% of the former rate of timely acknowledgements. --control restarts
only the first tracker.
"""

import signal
import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, log_message, require_condition, wait_until
from cpu import read_cpu_seconds
from topology import (
    create_pinned_cluster,
    list_led_groups,
    pin_tracker,
    run_status,
    start_pinned_lab,
)

RESTART_SECOND, END_SECOND, WINDOW_SECONDS, TRACKER_COUNT = 15, 100, 10, 3


def check_goodput():
    cluster, cores = create_pinned_cluster("1g")
    require_condition(
        len(cores) >= TRACKER_COUNT,
        f"expected {TRACKER_COUNT} cores for trackers, got {len(cores)}",
    )
    for tracker, core in zip(cluster.trackers.values(), cores):
        pin_tracker(tracker, [core])
    cluster.found_cluster()
    lab = start_pinned_lab(
        cluster, f"warm_up: 100s\nduration: {END_SECOND}s\nviewers: {{count: 50000}}\n", heap="6g"
    )
    lab.wait_until_second(RESTART_SECOND - 5)
    start_cpu_seconds = {
        node_id: read_cpu_seconds(cluster.trackers[node_id]) for node_id in cluster.trackers
    }
    lab.wait_until_second(RESTART_SECOND)
    print(
        "CPU use before:",
        [
            round((read_cpu_seconds(cluster.trackers[node_id]) - seconds) / 5, 2)
            for node_id, seconds in start_cpu_seconds.items()
        ],
    )
    node_ids = list(cluster.trackers)[: 1 if IS_CONTROL else TRACKER_COUNT]
    for node_id in node_ids:
        log_message(
            f"restarting tracker {node_id}, which leads "
            f"{list_led_groups(cluster.trackers[node_id])}"
        )
        cluster.trackers[node_id].stop_process(signal.SIGTERM)
        cluster.trackers[node_id].start_process()
        wait_until(
            lambda: all(tracker.is_ready() for tracker in cluster.trackers.values()),
            "ready trackers",
            120,
            0.25,
        )
        while run_status(cluster):
            if lab.get_second() > END_SECOND:
                raise SetupError(f"`status` did not exit with 0 by second {END_SECOND}")
            time.sleep(1)
    log_message("`status` exits with 0")
    series = lab.wait_for_valid_report()["series"]
    normal_rate = lab.get_rate("timely_acknowledgements", 0, RESTART_SECOND - 2)
    shares = [
        lab.get_rate("timely_acknowledgements", second, second + WINDOW_SECONDS) / normal_rate
        for second in range(RESTART_SECOND, END_SECOND - WINDOW_SECONDS)
    ]
    print(
        "percent of the former acknowledgement rate, for each 10 s:",
        [round(100 * share) for share in shares[::WINDOW_SECONDS]],
    )
    return min(shares) >= 0.6, (
        f"after {len(node_ids)} restarts: {sum(series['server_expiries'])} server and "
        f"{sum(series['peer_expiries'])} peer expiries; the worst {WINDOW_SECONDS} s had "
        f"{min(shares):.0%} of the former acknowledgement rate"
    )


run_test(check_goodput, seconds=240, cores=6)
