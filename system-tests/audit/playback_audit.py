"""Real SDK viewers get exact bytes in time while peers, servers and trackers fail.

Six viewers play a 4 Mbit/s title and seek about every 40 s, from six peers and three servers. Their
downlinks carry 6 to 100 Mbit/s, so that faults interrupt transfers. Every fault leaves one server
reachable with free slots. playback_checker.py has the checks.

It takes --seed, --duration and --faults, like audit.py. With --control, there is no fault.
"""

import argparse
import contextlib
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster
from harness.content import write_random_file
from harness.drivers import ViewerHost, find_events, viewer_events
from harness.links import limit_packet_size, limit_rate, remove_rate_limits
from harness.network import add_local_addresses, set_firewall
from harness.script import IS_CONTROL, argument_parser, run_test
from harness.tracker import DATAGRAM_PORT
from harness.waiting import log_message, poll_until, read_clock, require_condition
from playback_checker import WITHDRAWAL_DELAY_SECONDS, PlaybackChecker

PIECE_COUNT, PIECE_BYTES, PEER_SLOT_COUNT = 80, 2_000_000, 2
VIEWER_ADDRESSES = {f"viewer{number}": f"10.77.10.{number}" for number in range(1, 7)}
PEER_ADDRESSES = {f"peer{number}": f"10.77.11.{number}" for number in range(1, 7)}
DOWNLINKS_MBIT = (100, 30, 12, 12, 6, 6)
JAVA_OPTIONS = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xms32m -Xmx384m"
# Without C2, TLS and SHA-256 have no intrinsics.
SERVER_JAVA_OPTIONS = "-XX:+UseSerialGC -Xms32m -Xmx384m"


def limit_downlinks():
    """The classes of a trickling source have lower ids, so they take precedence."""
    for index, address in enumerate(VIEWER_ADDRESSES.values()):
        limit_rate(20 + index, f"ip dst {address}", DOWNLINKS_MBIT[index], burst_bytes=16_384)


class PlaybackTestbed:
    """Each inject_* method is a context manager, which repairs its fault on exit."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        limit_packet_size(4)
        add_local_addresses("10.77.0.254/16")
        self.cluster = Cluster(
            server_network="10.77.1",
            java_options={
                "tracker": JAVA_OPTIONS,
                "account": JAVA_OPTIONS,
                "server": SERVER_JAVA_OPTIONS,
            },
            shard_count=2,
        )
        (self.tracker,) = self.cluster.add_trackers(1)
        self.tracker.config["datagram_address"] = f"10.77.0.1:{DATAGRAM_PORT}"
        self.cluster.found_cluster()
        self.cluster.start_followers(3, {"slot_count": 40})
        self.cluster.publish_title(
            "film", PIECE_COUNT * PIECE_BYTES, "--bitrate", 4, "--piece-bytes", PIECE_BYTES
        )
        self.cluster.account.wait_for_descriptor("film", 3)
        write_random_file("corrupt-piece", PIECE_BYTES)
        self.host_count = self.corruption_count = 0
        self.start_peers()
        for peer in PEER_ADDRESSES:
            self.peer_host.download_title(peer)
        limit_downlinks()

    def start_peers(self):
        self.host_count += 1
        self.peer_host = ViewerHost(self.cluster, f"peers-{self.host_count}")
        for peer, address in PEER_ADDRESSES.items():
            self.peer_host.start_viewer(peer, "film", address=address, slots=PEER_SLOT_COUNT)

    def draw_servers(self):
        """Returns all servers but one, which no part of the current fault touches."""
        return [each for each in self.cluster.servers.values() if each is not self.intact_server]

    def list_source_addresses(self):
        return [*PEER_ADDRESSES.values(), *(each.address for each in self.draw_servers())]

    @contextlib.contextmanager
    def kill_services(self, services):
        for service in services:
            service.stop_process()
        yield
        for service in services:
            service.start_process()
        for service in services:
            service.wait_until_ready(150)

    @contextlib.contextmanager
    def pause_processes(self, processes):
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        yield
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def inject_kill_servers(self):
        return self.kill_services(self.draw_servers())

    def inject_kill_tracker(self):
        return self.kill_services([self.tracker])

    def inject_kill_account(self):
        return self.kill_services([self.cluster.account])

    def inject_pause_servers(self):
        return self.pause_processes(self.draw_servers())

    def inject_pause_tracker(self):
        return self.pause_processes([self.tracker])

    def inject_pause_peers(self):
        return self.pause_processes([self.peer_host.process])

    @contextlib.contextmanager
    def inject_kill_peers(self):
        self.peer_host.process.stop_process()
        yield
        self.start_peers()

    @contextlib.contextmanager
    def inject_corrupt_peers(self):
        """Corrupt peers are banned, so the last two never are."""
        self.corruption_count += 1
        peers = list(PEER_ADDRESSES)[: min(4, 2 * self.corruption_count)]
        for peer in peers:
            self.peer_host.send_command("corrupt", peer, file="corrupt-piece")
        yield
        for peer in peers:
            self.peer_host.send_command("corrupt", peer)

    @contextlib.contextmanager
    def drop_transfers(self, condition):
        """Sources still reach the tracker, so they stay listed."""
        addresses = ", ".join(self.list_source_addresses())
        set_firewall(f"ip saddr {{ {addresses} }} ip daddr 10.77.10.0/24 {condition} drop")
        yield
        set_firewall()

    def inject_cut_sources(self):
        return self.drop_transfers("")

    def inject_stall_sources(self):
        """Each connection stalls after about 700 kB."""
        return self.drop_transfers("ct bytes > 700000")

    def inject_lossy_sources(self):
        return self.drop_transfers("numgen random mod 100 < 30")

    @contextlib.contextmanager
    def inject_trickle_sources(self):
        for index, address in enumerate(self.list_source_addresses()):
            selector = f"ip src {address} match ip dst 10.77.10.0/24"
            rate_mbit = self.random.choice((0.1, 0.5, 2, 3.5))
            log_message(f"{address}: {rate_mbit} Mbit/s")
            limit_rate(index + 1, selector, rate_mbit, 48_000, burst_bytes=32_768)
        yield
        remove_rate_limits()
        limit_downlinks()

    @contextlib.contextmanager
    def repeat_action(self, action):
        """Calls action(generator) every 0.3 to 3 s."""
        stop_event, generator = threading.Event(), random.Random(self.random.random())

        def call_until_stopped():
            while not stop_event.wait(generator.uniform(0.3, 3)):
                action(generator)

        with ThreadPoolExecutor() as executor:
            future = executor.submit(call_until_stopped)
            yield
            stop_event.set()
            future.result()

    @contextlib.contextmanager
    def inject_flap_sources(self):
        def cut_random_sources(generator):
            addresses = ", ".join(generator.sample(self.list_source_addresses(), 5))
            action = generator.choice(("drop", "meta l4proto tcp reject with tcp reset"))
            set_firewall(f"ip saddr {{ {addresses} }} ip daddr 10.77.10.0/24 {action}")

        with self.repeat_action(cut_random_sources):
            yield
        set_firewall()

    def inject_damage_caches(self):
        def damage_random_pieces(generator):
            for name in [*VIEWER_ADDRESSES, *PEER_ADDRESSES]:
                paths = sorted(Path("state", name, "cache").glob("*/[0-9]*"))
                for path in generator.sample(paths, min(2, len(paths))):
                    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                        file.seek(generator.randrange(PIECE_BYTES - 8))
                        file.write(generator.randbytes(8))

        return self.repeat_action(damage_random_pieces)

    def run_fault(self, name):
        """`name` is one or more faults, joined by +. They are repaired in reverse order."""
        log_message(f"=== {name}")
        self.intact_server = self.random.choice(list(self.cluster.servers.values()))
        started_at = read_clock()
        with contextlib.ExitStack() as repairs:
            for part in name.split("+"):
                repairs.enter_context(getattr(self, f"inject_{part}")())
            time.sleep(self.random.uniform(18, 26))
        time.sleep(self.random.uniform(8, 12))
        return {"name": name, "started_at": started_at, "ended_at": read_clock()}


FAULT_NAMES = [
    "corrupt_peers",
    "corrupt_peers+stall_sources",
    "flap_sources",
    "damage_caches",
    "cut_sources",
    "stall_sources",
    "lossy_sources",
    "trickle_sources",
    "pause_peers+pause_servers",
    "kill_peers+kill_servers",
    "pause_tracker+trickle_sources",
    "pause_servers+kill_account+kill_tracker",
    "kill_tracker+stall_sources",
]


def play_with_seeks(host, viewer, generator):
    """Returns after a failed read."""
    while not find_events("read_error", viewer):
        since, piece_count = round(read_clock(), 3), generator.randint(4, 16)
        first_piece = generator.randrange(PIECE_COUNT - piece_count)
        host.send_command("play", viewer, first=first_piece, count=piece_count)
        while not find_events("read_end", viewer, since) + find_events("read_error", viewer, since):
            time.sleep(0.5)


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


def check_playback_audit():
    parser = argparse.ArgumentParser(parents=[argument_parser])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=int, default=440)
    parser.add_argument("--faults", type=lambda text: text.split(","))
    options = parser.parse_args()
    testbed = PlaybackTestbed(options.seed)
    host = ViewerHost(testbed.cluster)
    for viewer, address in VIEWER_ADDRESSES.items():
        host.start_viewer(viewer, "film", address=address, slots=0, cache_mb=30)
        generator = random.Random(f"{options.seed} {viewer}")
        threading.Thread(
            target=play_with_seeks, args=[host, viewer, generator], daemon=True
        ).start()
        time.sleep(1)
    time.sleep(60 if IS_CONTROL else 15)
    faults = [] if IS_CONTROL else list(map(testbed.run_fault, draw_fault_names(options)))
    withdrawal_started_at = read_clock()
    testbed.cluster.call_api("PUT", "/v1/policy/withdrawn-titles/film")
    poll_until(
        lambda: all(find_events("read_error", viewer) for viewer in VIEWER_ADDRESSES),
        WITHDRAWAL_DELAY_SECONDS,
    )
    checker = PlaybackChecker(
        list(viewer_events), VIEWER_ADDRESSES, PEER_SLOT_COUNT, withdrawal_started_at
    )
    violations = checker.find_violations()
    print(checker.format_report(faults, violations))
    require_condition(checker.count_peer_pieces(), "no viewer got a piece from a peer")
    return not violations, f"violations: { {name: len(each) for name, each in violations.items()} }"


run_test(check_playback_audit, seconds=560, cores=2)
