"""Trackers with a core each keep their goodput and their leaders under overload, and recover.

Three shards serve 20,000 viewers. No generator here can offer ten times what a core serves, so an
agent makes each request cost more CPU time for 60 s, until each tracker's load is the variant's
multiple of its capacity, or 1.5. Goodput must exceed 80% of that (50% at ten times), and up to
three times 99% of the needs must have an answer or a time to return. No leader may change, and
10 s after the end no reply may carry a pace. --control uses half of the capacity.
"""

from harness.script import IS_CONTROL, VARIANT, run_test
from cpu import read_cpu_seconds
from exchange_cost import attach_agent, build_agent, count_exchanges, set_exchange_cost
from topology import create_pinned_cluster, pin_tracker, start_pinned_lab

OVERLOAD_START_SECOND, OVERLOAD_END_SECOND, RECOVERY_SECOND, END_SECOND = 10, 70, 80, 90


def count_elections(trackers):
    return sum(tracker.read_log().count(": leading in term") for tracker in trackers)


def check_overload():
    factor = 0.5 if IS_CONTROL else float(VARIANT or 1.5)
    build_agent()
    cluster, cores = create_pinned_cluster("1g")
    trackers = list(cluster.trackers.values())
    for tracker, core in zip(trackers, cores):
        pin_tracker(tracker, [core])
        attach_agent(tracker)
    cluster.found_cluster()
    lab = start_pinned_lab(
        cluster, f"warm_up: 70s\nduration: {END_SECOND}s\nviewers: {{count: 20000}}\n", heap="2g"
    )
    lab.wait_until_second(0)
    baselines = [(count_exchanges(tracker), read_cpu_seconds(tracker)) for tracker in trackers]
    lab.wait_until_second(OVERLOAD_START_SECOND)
    election_count = count_elections(trackers)
    load = 0
    for tracker, (start_count, start_seconds) in zip(trackers, baselines):
        exchange_count = count_exchanges(tracker) - start_count
        spare_seconds = OVERLOAD_START_SECOND - (read_cpu_seconds(tracker) - start_seconds)
        set_exchange_cost(tracker, 1e6 * factor * spare_seconds / exchange_count)
        load += exchange_count / OVERLOAD_START_SECOND
    capacity = load / factor
    lab.wait_until_second(OVERLOAD_END_SECOND)
    for tracker in trackers:
        set_exchange_cost(tracker, 0)
    lab.wait_for_valid_report()

    def get_rate(key):
        return lab.get_rate(key, OVERLOAD_START_SECOND, OVERLOAD_END_SECOND)

    goodput_share = get_rate("timely_acknowledgements") / min(load, capacity)
    unanswered_share = get_rate("unanswered_needs") / get_rate("answer_needs")
    election_count = count_elections(trackers) - election_count
    final_paced_rate = lab.get_rate("paced_replies", RECOVERY_SECOND, END_SECOND)
    is_passed = (
        goodput_share > (0.8 if factor <= 3 else 0.5)
        and (unanswered_share <= 0.01 or factor > 3)
        and election_count == 0
        and final_paced_rate == 0
    )
    return is_passed, (
        f"at {factor} times a capacity of {capacity:.0f} a second: goodput {goodput_share:.1%}, "
        f"{unanswered_share:.2%} of the needs unanswered, {election_count} elections, "
        f"{sum(lab.report['series']['server_expiries'])} server expiries, "
        f"finally {final_paced_rate:.0f} paced replies a second"
    )


run_test(check_overload, seconds=200, cores=5, variants=("3", "10"))
