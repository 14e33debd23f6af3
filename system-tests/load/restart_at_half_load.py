"""K27: viewers do not notice a rolling restart, and soon get lists after a kill, at half load.

Three trackers of one core each lead six shards with 20,000 viewers. An agent adds CPU time to each
request until the trackers are half busy. Then each is restarted as the runbook says: no live source
may expire, and the server share must rise by less than one point. The variant kills one tracker
instead: both survivors must take a shard, and list p99 must stay within 1 s. --control does
neither.
"""

import signal

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import log_message, wait_until
from cpu import read_work_seconds
from exchange_cost import attach_agent, build_agent, count_exchanges, set_exchange_cost
from topology import (
    create_pinned_cluster,
    list_led_groups,
    pin_tracker,
    start_pinned_lab,
)

CALIBRATION_SECOND, FAULT_SECOND, END_SECOND = 10, 30, 70 if VARIANT else 210


def set_half_load(lab, trackers):
    lab.wait_until_second(0)
    start_count = sum(map(count_exchanges, trackers))
    start_seconds = sum(map(read_work_seconds, trackers))
    lab.wait_until_second(CALIBRATION_SECOND)
    used_seconds = sum(map(read_work_seconds, trackers)) - start_seconds
    added_seconds = max(0, len(trackers) * CALIBRATION_SECOND / 2 - used_seconds)
    cost_us = 1e6 * added_seconds / (sum(map(count_exchanges, trackers)) - start_count)
    for tracker in trackers:
        set_exchange_cost(tracker, cost_us)
    start_seconds = [read_work_seconds(tracker) for tracker in trackers]
    lab.wait_until_second(FAULT_SECOND)
    cores = [
        round((read_work_seconds(tracker) - seconds) / (FAULT_SECOND - CALIBRATION_SECOND), 2)
        for tracker, seconds in zip(trackers, start_seconds)
    ]
    log_message(f"with {cost_us:.0f} us added to each request, the trackers use {cores} cores")


def compute_server_share(lab, start_second, end_second):
    def sum_rates(*keys):
        return sum(lab.get_rate(key, start_second, end_second) for key in keys)

    server_rate = sum_rates("local_server_bytes", "cross_isp_server_bytes")
    return server_rate / (server_rate + sum_rates("local_peer_bytes", "cross_isp_peer_bytes"))


def check_restarts(lab, cluster):
    for tracker in [] if IS_CONTROL else cluster.trackers.values():
        log_message(f"second {lab.get_second():.0f}: it leads {list_led_groups(tracker)}")
        tracker.stop_process(signal.SIGTERM)
        tracker.start_process()
        wait_until(tracker.is_ready, "a ready tracker", 120, 0.25)
        wait_until(
            lambda: cluster.is_stable(cluster.trackers), "a ready and balanced cluster", 120, 1
        )
    last_second = round(lab.get_second())
    series = lab.wait_for_valid_report()["series"]
    print("list p99 in ms, for each 5 s:", series["list_p99_ms"])
    expired_count = sum(series["expired_live_sources"][FAULT_SECOND:])
    normal_share = compute_server_share(lab, 0, FAULT_SECOND)
    share = compute_server_share(lab, FAULT_SECOND, min(last_second + 30, END_SECOND))
    return last_second < END_SECOND and expired_count == 0 and share - normal_share < 0.01, (
        f"the restarts ended at second {last_second}; {expired_count} live sources expired, and the"
        f" server share went from {normal_share:.1%} to {share:.1%}"
    )


def check_kill(lab, trackers):
    if not IS_CONTROL:
        trackers.pop().stop_process()
    lab.wait_until_second(FAULT_SECOND + 5)
    counts = [len(set(list_led_groups(tracker)) - {"control"}) for tracker in trackers]
    series = lab.wait_for_valid_report()["series"]
    print("list p99 in ms, for each 5 s:", series["list_p99_ms"])
    first_index = FAULT_SECOND // series["latency_interval_seconds"]
    p99_ms = max(series["list_p99_ms"][first_index:])
    return counts == [6 // len(trackers)] * len(trackers) and p99_ms <= 1000, (
        f"the survivors led {counts} shards; list p99 was {p99_ms} ms in the worst 5 s, and"
        f" {sum(series['expired_live_sources'][FAULT_SECOND:])} live sources expired"
    )


def check_half_load():
    build_agent()
    cluster, cores = create_pinned_cluster("1g", shard_count=6)
    trackers = list(cluster.trackers.values())
    for tracker, core in zip(trackers, cores):
        pin_tracker(tracker, [core])
        attach_agent(tracker)
    cluster.found_cluster()
    lab = start_pinned_lab(
        cluster, f"warm_up: 90s\nduration: {END_SECOND}s\nviewers: {{count: 20000}}\n", heap="3g"
    )
    set_half_load(lab, trackers)
    return check_kill(lab, trackers) if VARIANT else check_restarts(lab, cluster)


run_test(check_half_load, seconds=330, cores=6, variants=("kill",))
