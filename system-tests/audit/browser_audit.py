"""The five promises hold for real browsers, by their own records, while every role fails.

Eight Chromium windows with one slot each play two titles; two share their storage, and one corrupts
its uploads. They seek, reload, change titles, freeze, close and lose their storage throughout.
Their datagrams go through the audit's checks, and so do AUDIT exchanges under their credentials.
browser_checker.py has the differences. Every fault leaves one server reachable with free slots.

It takes --seed, --duration and --faults, like audit.py. With --control, only the pages fail.
"""

import argparse
import contextlib
import hashlib
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import maps
from harness.builds import BUILD, PLAYER_MODULES, SUITE_DIRECTORY, WEB_BUNDLE_PATH
from harness.chromium import Chromium, add_default_route
from harness.cluster import Cluster
from harness.processes import run_command, start_process
from harness.script import IS_CONTROL, argument_parser, run_test
from harness.waiting import log_message, read_clock, require_condition
from browser_checker import BrowserChecker, find_missed_mutations
from browser_clients import PAGE_PORT, BrowserRecorder, Tab
from history import HistoryWriter

TITLES = ("film", "series")
TITLE_SECONDS = 600
SERVER_SLOT_COUNT = 40
PIDS = {"local": ["127.0.0.0/8"], "other": ["0.0.0.0/0"]}
FAULT_NAMES = [
    "kill_leader",
    "pause_leader",
    "cut_leader",
    "erase_leader",
    "kill_trackers",
    "kill_gateway",
    "pause_gateway",
    "kill_gateways",
    "kill_server+kill_leader",
    "pause_server+kill_gateway",
]


class BrowserTestbed:
    """Each inject_* method is a context manager, which repairs its fault on exit."""

    def __init__(self, seed, history):
        self.random, self.history = random.Random(seed), history
        add_default_route()
        self.cluster = cluster = Cluster(shard_count=3)
        self.trackers = cluster.start_trackers(3)
        costs = maps.create_cost_map(PIDS, lambda source, other: 1 if source == other else 9)
        maps.publish_maps(self.trackers[0], maps.create_network_map(PIDS), costs)
        self.gateways = [cluster.add_web_gateway(number) for number in (1, 2)]
        for gateway in self.gateways:
            gateway.start_process()
        web_settings = {
            "allowed_origins": ["*"],
            "gateway_urls": [gateway.url for gateway in self.gateways],
            "server_url": "http://{address}:{port}/",
        }
        cluster.start_followers(
            2, {"slot_count": SERVER_SLOT_COUNT}, web=web_settings, credential_seconds=180
        )
        for server_id in cluster.servers:
            history.record_event("server", peer_id=server_id, slot_count=SERVER_SLOT_COUNT)
        for index, title in enumerate(TITLES):
            self.publish_title(title, index)
        for gateway in self.gateways:
            gateway.wait_until_ready()
        self.recorder = BrowserRecorder(cluster, TITLES, history)

    def publish_title(self, title, index):
        Path(title).mkdir()
        run_command(
            f"ffmpeg -v error -nostdin -f lavfi -i testsrc2=size=160x90:rate=2,hue=h={index}"
            f" -t {TITLE_SECONDS} -c:v libx264 -preset ultrafast -g 8 -b:v 800k -minrate 800k"
            " -maxrate 800k -bufsize 800k -x264-params nal-hrd=cbr -f hls -hls_time 4"
            f" -hls_playlist_type vod {title}/{title}.m3u8"
        )
        for file in Path(title).glob("*.ts"):
            digest = hashlib.sha256(file.read_bytes()).hexdigest()
            self.history.record_event("segment", name=file.name, digest=digest)
        self.cluster.run_sowatch("publish", title, "--name", title, "--piece-bytes", 400_000)
        self.cluster.account.wait_for_descriptor(title, 2)

    def push_map_patch(self, generator):
        patch = {"cost-map": {"other": {"local": round(generator.uniform(2, 60), 3)}}}
        maps.push_maps(generator.choice(self.trackers), costs=patch, kind="patch", timeout_s=3)

    def draw_leader(self):
        shard_id = self.random.choice(self.recorder.home_shard_ids)
        return self.cluster.wait_for_leader(f"shard-{shard_id}")

    @contextlib.contextmanager
    def kill_services(self, *services):
        for service in services:
            service.stop_process()
        yield
        for service in services:
            service.start_process()
        for service in services:
            service.wait_until_ready(150)

    @contextlib.contextmanager
    def pause_service(self, service):
        service.send_signal(signal.SIGSTOP)
        yield
        service.send_signal(signal.SIGCONT)

    def inject_kill_leader(self):
        return self.kill_services(self.draw_leader())

    def inject_pause_leader(self):
        return self.pause_service(self.draw_leader())

    @contextlib.contextmanager
    def inject_cut_leader(self):
        partition = self.cluster.partition_trackers(self.draw_leader())
        yield
        partition.reconnect_trackers()

    @contextlib.contextmanager
    def inject_erase_leader(self):
        leader = self.draw_leader()
        with self.kill_services(leader):
            leader.erase_data()
            yield

    def inject_kill_trackers(self):
        return self.kill_services(*self.trackers)

    def inject_kill_gateway(self):
        return self.kill_services(self.random.choice(self.gateways))

    def inject_pause_gateway(self):
        return self.pause_service(self.random.choice(self.gateways))

    def inject_kill_gateways(self):
        return self.kill_services(*self.gateways)

    def inject_kill_server(self):
        return self.kill_services(self.cluster.servers[self.random.choice((1, 2))])

    def inject_pause_server(self):
        return self.pause_service(self.cluster.servers[self.random.choice((1, 2))])

    def run_fault(self, name):
        """`name` is one or more faults, joined by +."""
        log_message(f"=== {name}")
        with contextlib.ExitStack() as repairs:
            for part in name.split("+"):
                repairs.enter_context(getattr(self, f"inject_{part}")())
            time.sleep(self.random.uniform(12, 22))
        self.cluster.wait_until_ready()
        time.sleep(self.random.uniform(10, 15))


def serve_page():
    Path("site").mkdir()
    for file in (
        SUITE_DIRECTORY / "drivers/recording-player.html",
        PLAYER_MODULES / "hls.js/dist/hls.min.js",
        BUILD.directory / WEB_BUNDLE_PATH,
    ):
        shutil.copy(file, "site")
    command = f"python3 -m http.server --bind 127.0.0.1 --directory site {PAGE_PORT}"
    start_process("site", command.split())


def draw_fault_names(options):
    if options.faults:
        yield from options.faults
        return
    generator, deadline = random.Random(options.seed), read_clock() + options.duration
    while True:
        for name in generator.sample(FAULT_NAMES, len(FAULT_NAMES)):
            if read_clock() >= deadline:
                return
            yield name


def record_history(options):
    history_file = Path("history.jsonl")
    history = HistoryWriter(history_file)
    testbed = BrowserTestbed(options.seed, history)
    serve_page()
    recorder = testbed.recorder
    chromium = Chromium()
    context_ids = [chromium.create_context() for _ in range(7)]
    tabs = [
        Tab(chromium, context_id, f"tab{index}", recorder, TITLE_SECONDS, is_corrupt=index == 1)
        for index, context_id in enumerate([*context_ids, context_ids[-1]])
    ]
    stop_event = threading.Event()

    def repeat_action(action, index, min_delay_s, max_delay_s):
        generator = random.Random(f"{options.seed} {index}")
        while not stop_event.is_set():
            action(generator)
            stop_event.wait(generator.uniform(min_delay_s, max_delay_s))

    schedules = [(testbed.push_map_patch, 0.5, 3), (recorder.audit_holdings, 0.5, 1)]
    schedules += [(tab.run_random_action, 25, 110) for tab in tabs]
    with ThreadPoolExecutor(len(schedules)) as executor:
        futures = [
            executor.submit(repeat_action, action, index, *delays_s)
            for index, (action, *delays_s) in enumerate(schedules)
        ]
        try:
            time.sleep(120 if IS_CONTROL else 35)
            for name in () if IS_CONTROL else draw_fault_names(options):
                testbed.run_fault(name)
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    end_time = read_clock()
    chromium.process.stop_process()
    testbed.cluster.stop_processes()
    recorder.decode_records()
    history.record_event("end", end_time)
    history.close()
    return history_file


def check_browser_audit():
    parser = argparse.ArgumentParser(parents=[argument_parser])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=int, default=360)
    parser.add_argument("--faults", type=lambda text: text.split(","))
    parser.add_argument("--history", type=Path)
    options = parser.parse_args()
    history_file = options.history or record_history(options)
    checker = BrowserChecker().check_file(history_file)
    print(checker.format_report())
    for name in ("assignments to peers", "audits checked", "verified transfers from a peer"):
        require_condition(checker.counts[name], f"{history_file} has no {name}")
    violations = {check: len(details) for check, details in checker.violations.items()}
    missed_names = find_missed_mutations(history_file, violations)
    return (
        not violations and not missed_names,
        f"violations: {violations}; mutations that were not detected: {missed_names}",
    )


run_test(check_browser_audit, seconds=500, cores=3)
