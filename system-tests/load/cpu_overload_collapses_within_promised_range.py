"""load-3: goodput does not collapse at twice the CPU capacity.

Three trackers serve 50,000 viewers. For 50 s, a cgroup limits each to 1/OVERLOAD_FACTOR (2) of the
CPU time that the busiest one used before, without its C2 compiler. In the last 35 s of that, the
timely acknowledgements must be at least half of the former rate over that factor, and at most 1% of
the needs may be unanswered, as docs/guarantees.md promises. --control uses a factor of 0.5.
"""

import os

from harness.script import IS_CONTROL, run_test
from cpu import CpuQuota, read_work_seconds
from topology import create_pinned_cluster, start_pinned_lab

(
    BASELINE_START_SECOND,
    LIMIT_START_SECOND,
    MEASUREMENT_START_SECOND,
    LIMIT_END_SECOND,
    END_SECOND,
) = (15, 30, 45, 80, 85)


def check_goodput():
    factor = 0.5 if IS_CONTROL else float(os.environ.get("OVERLOAD_FACTOR", 2))
    cluster, _ = create_pinned_cluster("1g")
    cluster.found_cluster()
    lab = start_pinned_lab(
        cluster, f"warm_up: 100s\nduration: {END_SECOND}s\nviewers: {{count: 50000}}\n", heap="6g"
    )
    lab.wait_until_second(BASELINE_START_SECOND)
    start_seconds = {tracker: read_work_seconds(tracker) for tracker in cluster.trackers.values()}
    lab.wait_until_second(LIMIT_START_SECOND)
    busiest_core_count = max(
        read_work_seconds(tracker) - seconds for tracker, seconds in start_seconds.items()
    ) / (LIMIT_START_SECOND - BASELINE_START_SECOND)
    quotas = [CpuQuota(tracker) for tracker in cluster.trackers.values()]
    for quota in quotas:
        quota.set_core_count(busiest_core_count / factor)
    lab.wait_until_second(LIMIT_END_SECOND)
    for quota in quotas:
        quota.set_core_count(None)
    lab.wait_for_valid_report()
    normal_rate = lab.get_rate("timely_acknowledgements", BASELINE_START_SECOND, LIMIT_START_SECOND)
    limited_rate, unanswered_rate, need_rate = (
        lab.get_rate(key, MEASUREMENT_START_SECOND, LIMIT_END_SECOND)
        for key in ("timely_acknowledgements", "unanswered_needs", "answer_needs")
    )
    unanswered_share = unanswered_rate / max(1, need_rate)
    return limited_rate >= normal_rate / max(1, factor) / 2 and unanswered_share <= 0.01, (
        f"at {factor} times the capacity ({busiest_core_count / factor:.2f} CPUs each): "
        f"{unanswered_share:.1%} of the needs unanswered; {normal_rate:.0f}, "
        f"then {limited_rate:.0f} timely acknowledgements a second"
    )


run_test(check_goodput, seconds=220, cores=4)
