"""Six trackers behind a packet rate limit recover from one fault without a lasting retry storm.

In any 5 s, clients may send 1.5 times their normal rate. From the fault's start until 30 s after
its end, they may instead reach the gate's allowance for each viewer. The rate is also reported as a
multiple of the normal one.
"""

import argparse
import re
import time

from harness.cluster import Cluster
from harness.lab import Lab
from harness.network import set_firewall
from harness.processes import run_command
from harness.script import IS_CONTROL, argument_parser, run_test
from harness.tracker import DATAGRAM_PORT
from harness.waiting import wait_until

TRACKER_COUNT = 6
FAULT_SECOND = 30
MEASURED_SECONDS = 16
MAX_SEND_RATE_RATIO = 1.5
# Datagrams a viewer and second. A partition makes every quorum unreachable.
ALLOWANCES_BY_FAULT = {"partition": 0.34, "kill": 0.20}


def parse_arguments():
    parser = argparse.ArgumentParser(parents=[argument_parser])
    parser.add_argument("--fault", choices=["partition", "kill"], default="partition")
    parser.add_argument("--fault-seconds", type=int, default=10)
    parser.add_argument("--viewers", type=int, default=30000)
    parser.add_argument(
        "--headroom",
        type=float,
        default=1.2,
        help="each tracker's packet limit over the busiest one's normal load",
    )
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def get_selector(tracker):
    return f"ip daddr {tracker.address} udp dport {DATAGRAM_PORT}-{DATAGRAM_PORT + 6}"


def measure_peak_rate(trackers, seconds):
    """Returns the datagrams a second that the busiest tracker receives."""
    set_firewall(*(f"{get_selector(tracker)} counter" for tracker in trackers))
    time.sleep(seconds)
    return max(map(int, re.findall(r"packets (\d+)", run_command("nft list ruleset")))) / seconds


def run_lab(arguments):
    # Without segmentation offload, the limit counts every datagram.
    run_command("ip link set lo gso_max_segs 1")
    cluster = Cluster(
        java_options={"tracker": "-Xms1g -Xmx1g -XX:ActiveProcessorCount=4"}, shard_count=12
    )
    trackers = cluster.start_trackers(TRACKER_COUNT)
    scenario_text = (
        f"warm_up: 130s\nduration: {FAULT_SECOND + arguments.fault_seconds + 120}s\n"
        "network: {groups: 600}\ncatalogue: {titles: 1500}\n"
        "servers: {classes: {standard: {clusters: 100, machines: 1}}}\n"
        f"viewers: {{count: {arguments.viewers}}}\n"
    )
    lab = Lab(
        cluster,
        scenario_text,
        "-Xms5g -Xmx5g -XX:+AlwaysPreTouch",
        "--seed",
        arguments.seed,
        "--threads",
        4,
    )
    lab.wait_until_second(0)
    match = wait_until(
        lambda: re.search(r"scoring: (\d+) of", lab.read_log()),
        "the lab's scoring",
        interval_s=0.05,
    )
    limit = round(arguments.headroom * measure_peak_rate(trackers, MEASURED_SECONDS))
    limit_rules = [
        f"{get_selector(tracker)} limit rate over {limit}/second burst {limit // 5} packets drop"
        for tracker in trackers
    ]
    set_firewall(*limit_rules)
    time.sleep(FAULT_SECOND - MEASURED_SECONDS - int(match[1]))
    if arguments.fault == "partition" and not IS_CONTROL:
        set_firewall("meta l4proto udp drop", hook="prerouting")
        time.sleep(arguments.fault_seconds)
        set_firewall(hook="prerouting")
    elif not IS_CONTROL:
        trackers[2].stop_process()
        time.sleep(arguments.fault_seconds)
        trackers[2].start_process()
    return lab


def check_recovery():
    arguments = parse_arguments()
    lab = run_lab(arguments)
    report = lab.wait_for_valid_report()

    def get_server_share(start, end):
        return sum(
            lab.get_rate(key, start, end)
            for key in ("local_server_bytes", "cross_isp_server_bytes")
        ) / lab.get_rate("played_bytes", start, end)

    end_second = len(report["series"]["sent_exchanges"]) - 10
    recovered_second = FAULT_SECOND + arguments.fault_seconds + 30
    normal_rate = lab.get_rate("sent_exchanges", 5, 25)
    allowed_rate = ALLOWANCES_BY_FAULT[arguments.fault] * lab.get_rate("viewers", 5, 25)
    rates_by_second = {
        start: lab.get_rate("sent_exchanges", start, start + 5)
        for start in range(FAULT_SECOND, end_second)
    }

    def get_rate_limit(start):
        has_allowance = start < recovered_second and not IS_CONTROL
        return max(MAX_SEND_RATE_RATIO * normal_rate, allowed_rate if has_allowance else 0)

    checks = [
        (
            "exchanges sent in the worst 5 s, over their limit",
            1,
            max(rate / get_rate_limit(start) for start, rate in rates_by_second.items()),
        ),
        (
            "rise of the server share from 30 s after the fault, in points",
            2,
            100
            * (
                max(
                    get_server_share(start, start + 10)
                    for start in range(recovered_second, end_second)
                )
                - get_server_share(5, 25)
            ),
        ),
        ("violations", 0, report["violation_count"]),
    ]
    figure = "; ".join(f"{name} {value:.3g} (max {maximum})" for name, maximum, value in checks)
    figure += f"; the peak was {max(rates_by_second.values()) / normal_rate:.2f} times normal"
    return all(value <= maximum for _, maximum, value in checks), figure


run_test(check_recovery, seconds=330, cores=8)
