"""Runs the clients and the faults of one audit, and records their history."""

import argparse
import json
import random
import time
from pathlib import Path

from harness.lab import Lab
from harness.script import IS_CONTROL, argument_parser
from harness.waiting import log_message, poll_until, read_clock, require_condition, wait_until
from admin_writes import AdminWriter
from faults import READY_TIMEOUT_SECONDS, MapPublisher
from history import HistoryWriter, read_events
from testbed import LOW_PRIORITY_PREFIX, Testbed

AUDIT_TITLE_COUNT = 12
BACKGROUND_TITLE_COUNT = 60
WARM_UP_SECONDS = 15
BACKGROUND_SCENARIO = f"""warm_up: 30s
network: {{isps: 6, groups: 120}}
catalogue: {{titles: {BACKGROUND_TITLE_COUNT}}}
servers: {{classes: {{standard: {{clusters: 10, machines: 2}}}}}}
"""


def parse_options(injector_class, **defaults):
    fault_names = list(injector_class.list_faults())
    parser = argparse.ArgumentParser(
        parents=[argument_parser], epilog="faults: " + ", ".join(fault_names)
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--duration", type=int, default=240, help="seconds during which faults are started"
    )
    parser.add_argument(
        "--faults", type=lambda text: text.split(","), help="run these faults once each, in order"
    )
    parser.add_argument("--tracker-count", type=int, default=3)
    parser.add_argument("--viewer-count", type=int, default=400)
    parser.add_argument(
        "--cadence-share",
        type=float,
        default=0.5,
        help="share of viewers that ask for lease windows",
    )
    parser.add_argument(
        "--background-viewer-count",
        type=int,
        default=0,
        help="viewers of the project's own generator",
    )
    parser.add_argument(
        "--outage-seconds", type=int, default=45, help="how long a double fault is left unrepaired"
    )
    parser.add_argument(
        "--storm-rates",
        type=lambda text: list(map(int, text.split(","))),
        default=[40_000],
        help="joins per second of successive send_join_storm faults",
    )
    parser.add_argument(
        "--tracker-config", type=json.loads, default={}, help="a JSON object of tracker settings"
    )
    parser.add_argument(
        "--history",
        type=Path,
        help="the absolute path of a history.jsonl to use instead of a new run",
    )
    parser.set_defaults(**defaults)
    options = parser.parse_args()
    unknown_faults = set(options.faults or ()) - set(fault_names)
    if unknown_faults:
        parser.error(f"--faults has unknown names: {sorted(unknown_faults)}")
    return options


def start_background_load(testbed, options):
    """The lab also publishes the first map. Its titles are disjoint from those of the audit."""
    for index in range(BACKGROUND_TITLE_COUNT):
        testbed.register_title(f"background-{index}")
    scenario_text = BACKGROUND_SCENARIO + f"viewers: {{count: {options.background_viewer_count}}}\n"
    return Lab(
        testbed.cluster,
        scenario_text,
        "-Xmx1500m",
        "--seed",
        options.seed,
        "--threads",
        1,
        "--duration",
        options.duration,
        prefix=LOW_PRIORITY_PREFIX,
    )


def publish_first_map(testbed):
    testbed.cluster.run_sowatch("map", "generate", "maps", "--groups", 120, "--isps", 6)
    testbed.run_admin_command("map", "push", "maps/network-map.json", "maps/cost-map.json")


def draw_fault_names(options, injector):
    if IS_CONTROL:
        time.sleep(60)
        return
    if options.faults:
        yield from options.faults
        return
    generator, deadline = random.Random(options.seed), read_clock() + options.duration
    names = [name for name, fault in injector.list_faults().items() if fault.is_default]
    while True:
        for name in generator.sample(names, len(names)):
            if read_clock() >= deadline:
                return
            yield name


def record_history(options, workload_class, injector_class):
    """Returns the history's file."""
    history_file = Path("history.jsonl")
    history = HistoryWriter(history_file)
    testbed = Testbed(history, options.tracker_config)
    testbed.found_cluster(options.tracker_count)
    wait_until(testbed.is_ready, "a ready cluster", READY_TIMEOUT_SECONDS)
    background = options.background_viewer_count and start_background_load(testbed, options)
    if background:
        history.record_event("background")
    else:
        publish_first_map(testbed)
    title_ids = [testbed.register_title(f"audit-{index}") for index in range(AUDIT_TITLE_COUNT)]
    probe_title_id = testbed.register_title("probe")
    storm_title_id = testbed.register_title("storm")
    group_names = testbed.fetch_group_names()
    workload = workload_class(
        history,
        testbed,
        options.seed,
        options.viewer_count,
        title_ids,
        probe_title_id,
        storm_title_id,
        list(group_names),
        options.cadence_share,
    )
    map_publisher = MapPublisher(testbed, list(dict.fromkeys(group_names.values())), options.seed)
    injector = injector_class(testbed, workload, map_publisher, options, "audit-0", storm_title_id)
    workload.start()
    map_publisher.start()
    admin_writer = AdminWriter(testbed, options.seed)
    admin_writer.start()
    time.sleep(WARM_UP_SECONDS)
    for name in draw_fault_names(options, injector):
        if not injector.run_fault(name) or not workload.is_alive():
            break
    time.sleep(10)
    threads = [workload, map_publisher, admin_writer]
    require_condition(all(thread.is_alive() for thread in threads), "a client thread failed")
    workload.is_stopping = True
    map_publisher.stop_event.set()
    admin_writer.stop_event.set()
    for thread in threads:
        thread.join()
    if background:
        poll_until(lambda: not background.is_running(), 45)
        log_message(f"background generator: exit status {background.popen.poll()}; see lab.log")
        background.stop_process()
    for tracker in testbed.trackers:
        tracker.stop_process()
    history.close()
    return history_file


def check_history(history_file, checker):
    """Prints the report, and returns the number of violations of each failed check."""
    checker.check_events(read_events(history_file))
    print(checker.format_report())
    require_condition(
        checker.counts["assignments to peers"] and checker.counts["audits checked"],
        f"{history_file} has no peer assignment or no audit, so it shows nothing",
    )
    return {check: len(details) for check, details in checker.violations.items()}
