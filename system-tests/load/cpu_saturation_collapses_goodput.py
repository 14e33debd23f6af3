"""load-3: trackers that lack CPU pace their clients, and go on acknowledging exchanges.

Three trackers serve 20,000 viewers. For 50 s they then share one CPU with busy loops, so that each
gets 1/OVERLOAD_FACTOR (an environment variable, 11 by default) of the CPU time that it used before.
In the last 35 s of that, the acknowledgement rate must be at least a quarter of the former rate
over that factor. With --control the CPU is not limited. It requires three CPUs, and
kernel.sched_autogroup_enabled = 1, with which each session gets an equal share of a CPU.
"""

import os
from pathlib import Path

from harness.processes import start_process
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, require_condition
from cpu import read_cpu_seconds, set_affinity
from topology import start_cluster, start_lab

LIMIT_START_SECOND, MEASUREMENT_START_SECOND, LIMIT_END_SECOND, END_SECOND = 10, 25, 60, 95


def check_goodput():
    cpus = os.sched_getaffinity(0)
    if len(cpus) < 3 or Path("/proc/sys/kernel/sched_autogroup_enabled").read_text().strip() != "1":
        raise SetupError("expected three CPUs and kernel.sched_autogroup_enabled = 1")
    cluster = start_cluster(heap="640m")
    lab = start_lab(
        cluster, f"warm_up: 50s\nduration: {END_SECOND}s\nviewers: {{count: 20000}}\n", heap="2g"
    )
    trackers = list(cluster.trackers.values())
    lab.wait_until_second(LIMIT_START_SECOND - 5)
    start_cpu_seconds = sum(map(read_cpu_seconds, trackers))
    lab.wait_until_second(LIMIT_START_SECOND)
    cores_per_tracker = (
        (sum(map(read_cpu_seconds, trackers)) - start_cpu_seconds) / 5 / len(trackers)
    )
    session_count = max(
        len(trackers), int(float(os.environ.get("OVERLOAD_FACTOR", 11)) / cores_per_tracker)
    )
    loops = []
    if not IS_CONTROL:
        set_affinity(lab, cpus - {max(cpus)})
        for tracker in trackers:
            set_affinity(tracker, {max(cpus)})
        loops = [
            start_process("loop", ["taskset", "-c", max(cpus), "sh", "-c", "while :; do :; done"])
            for _ in range(session_count - len(trackers))
        ]
    lab.wait_until_second(LIMIT_END_SECOND)
    for loop in loops:
        loop.popen.kill()
    for tracker in trackers:
        set_affinity(tracker, cpus)
    lab.wait_for_report(400)

    def get_rate(key, start_second=MEASUREMENT_START_SECOND, end_second=LIMIT_END_SECOND):
        return lab.get_rate(key, start_second, end_second)

    normal_rate = get_rate("acknowledged_exchanges", 0, LIMIT_START_SECOND)
    require_condition(normal_rate > 0, "no exchange was acknowledged before the limit")
    limited_rate = get_rate("acknowledged_exchanges")
    factor = session_count * cores_per_tracker
    limit_text = f"with 1/{session_count} of a CPU each, 1/{factor:.1f} of their former use"
    limit_text = "without a limit" if IS_CONTROL else limit_text
    return limited_rate >= normal_rate / factor / 4, (
        f"{limit_text}: {normal_rate:.0f}, then {limited_rate:.0f}, finally "
        f"{get_rate('acknowledged_exchanges', END_SECOND - 10, END_SECOND):.0f} acknowledgements a "
        f"second; {get_rate('unanswered_needs') / max(1, get_rate('answer_needs')):.1%} of needs "
        "unanswered"
    )


run_test(check_goodput, seconds=180, cores=3)
