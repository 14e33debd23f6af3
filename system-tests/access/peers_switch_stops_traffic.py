"""`policy peers off` and `policy rollout 0` stop peer traffic within 20 s, without a stall.

Three viewers play behind one that has the title. Each switch must outlast a fault, and peer traffic
must resume after its reversal. In the variant `origin` there is no server, and in `previous` the
viewers are of the previous release. With --control, there are no faults.
"""

import json
import signal
import threading
import time

from harness.builds import BUILD, PREVIOUS_RELEASE
from harness.cluster import Cluster
from harness.content import write_random_file
from harness.processes import run_command
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import log_message, poll_until, read_clock, require_condition
from origins.hosts import ROOT, Nginx

BYTES_PER_SECOND = 125_000
TITLE_SECONDS = 900
PUBLISH_OPTIONS = ["--name", "film", "--bitrate", 1, "--piece-bytes", 4 * BYTES_PER_SECOND]
VIEWER_PREFIX = "127.0.1.0/24"
CUTOFF_SECONDS = 20
OBSERVATION_SECONDS = 45
MAX_READ_SECONDS = 4


def create_counter():
    """Small packets, such as keep-alives, do not count."""
    match = f"ip saddr {VIEWER_PREFIX} ip daddr {VIEWER_PREFIX} meta length > 1000"
    chain = f"chain input {{ type filter hook input priority 0; {match} counter name peers; }}"
    run_command("nft -f -", input_text=f"table ip traffic {{\ncounter peers {{}}\n{chain}\n}}\n")


def read_peer_bytes():
    output = json.loads(run_command("nft -j list counter ip traffic peers"))
    return output["nftables"][-1]["counter"]["bytes"]


def play_title(viewer, content, first_second, problems):
    start_s = read_clock()
    for second in range(first_second, TITLE_SECONDS):
        offset, sent_s = second * BYTES_PER_SECOND, read_clock()
        response = viewer.read_range(offset, BYTES_PER_SECOND)
        duration_s = read_clock() - sent_s
        end = offset + BYTES_PER_SECOND
        if response != (206, content[offset:end]):
            problems.append(f"{viewer.name} got status {response[0]} at {sent_s:.0f} s")
        elif duration_s > MAX_READ_SECONDS and second > first_second:
            problems.append(f"{viewer.name} waited {duration_s:.0f} s at {sent_s:.0f} s")
        time.sleep(max(0, start_s + second - first_second + 1 - read_clock()))


def measure_cutoff(inject_fault):
    """Returns the seconds until the last peer traffic."""
    start_s, last_s, byte_count = read_clock(), 0, read_peer_bytes()
    fault = threading.Thread(target=(lambda: None) if IS_CONTROL else inject_fault)
    fault.start()
    while read_clock() < start_s + OBSERVATION_SECONDS or fault.is_alive():
        time.sleep(0.25)
        previous_count, byte_count = byte_count, read_peer_bytes()
        if byte_count > previous_count:
            last_s = read_clock() - start_s
    return round(last_s, 1)


def check_switches():
    cluster = Cluster(shard_count=1)
    trackers = cluster.start_trackers()
    cluster.start_followers(0 if VARIANT == "origin" else 1)
    content = write_random_file(ROOT / "film", TITLE_SECONDS * BYTES_PER_SECOND)
    source = f"{Nginx('127.0.30.1').url}/film" if VARIANT == "origin" else ROOT / "film"
    cluster.run_sowatch("publish", source, *PUBLISH_OPTIONS)
    cluster.account.wait_for_descriptor("film")
    create_counter()
    build = PREVIOUS_RELEASE if VARIANT == "previous" else BUILD

    def start_viewer(number, slot_count):
        options = ["--local-address", f"127.0.1.{number}", "--slots", slot_count]
        return cluster.start_viewer("film", *options, build=build)

    require_condition(start_viewer(1, 4).read_file(timeout_s=200)[1] == content, "no first viewer")
    problems, figures = [], {}
    for index, slot_count in enumerate((0, 0, 2)):
        arguments = (start_viewer(2 + index, slot_count), content, 41 * index, problems)
        threading.Thread(target=play_title, args=arguments, daemon=True).start()

    def kill_leader():
        leader = cluster.wait_for_leader("shard-0")
        leader.stop_process()
        time.sleep(20)
        leader.start_process()

    def restart_trackers():
        time.sleep(CUTOFF_SECONDS)
        for tracker in trackers:
            tracker.stop_process()
        for tracker in trackers:
            tracker.start_process()
        cluster.wait_until_ready()
        time.sleep(25)

    def pause_leader():
        leader = cluster.wait_for_leader("shard-0")
        leader.send_signal(signal.SIGSTOP)
        time.sleep(20)
        leader.send_signal(signal.SIGCONT)

    for off, on, inject_fault in (
        ("peers off", "peers on", restart_trackers),
        ("rollout 0", "rollout 100", kill_leader),
        ("peers off --title film", "peers on --title film", pause_leader),
    ):
        cluster.wait_until_ready()
        start_s, byte_count = read_clock(), read_peer_bytes() + 40 * BYTES_PER_SECOND
        if not poll_until(lambda: read_peer_bytes() > byte_count, 90):
            problems.append(f"no peer traffic before `{off}`")
        log_message(f"peer traffic took {read_clock() - start_s:.0f} s")
        time.sleep(15)
        cluster.run_sowatch("policy", *off.split())
        figures[off] = measure_cutoff(inject_fault)
        cluster.run_sowatch("policy", *on.split())
    is_passed = not problems and max(figures.values()) <= CUTOFF_SECONDS
    return is_passed, f"seconds until the last peer traffic: {figures}; problems: {problems}"


run_test(check_switches, seconds=360, cores=2, variants=("origin", "previous"))
