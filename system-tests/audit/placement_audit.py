"""Five trackers keep their promises while a fault coincides with a change of membership.

Each step starts an operator's action and a fault, repairs the fault, and requires a ready and
balanced cluster. The history is checked for holdings, slots, silence, map versions, bans, the
waking of dormant peers, and the order of policy writes and reads. A shard must not be without an
acknowledgement for 10 s during a fault of one tracker. Options, after `--`: --seed, --duration,
--replacement-timeout and --faults A,B. With --control there is no fault.
"""

import collections
import itertools
import random
import signal
import threading
import time

from harness.cluster import Cluster
from harness.disks import freeze_disk
from harness.maps import create_cost_map, create_network_map, publish_maps
from harness.partitions import Partition
from harness.script import IS_CONTROL, argument_parser, run_test
from harness.tracker import Tracker
from harness.waiting import log_message, poll_until
from placement_checker import find_longest_gap, find_violations
from placement_clients import PREFIXES_BY_PID, SHARD_COUNT, Workload
from tracker_disk import DAMAGE_KINDS, TrackerDisk

SINGLE_FAULTS = (
    "kill",
    "pause",
    "isolate",
    "freeze_disk",
    "fill_disk",
    "erase_disk",
    "old_disk",
    "reuse_address",
    "change_zone",
    "flap",
    "delete_live_files",
)
OTHER_FAULTS = ("cut_links", "cut_power", "cut_power_and_damage", "swap_addresses", "kill_two")
ACTIONS = ("none", "drain", "replace", "grow")
MAX_GAP_SECONDS = 10
RECOVERY_SECONDS = 150


class Testbed:
    def __init__(self, seed: int, replacement_timeout_seconds: int) -> None:
        self.random = random.Random(seed)
        self.cluster = Cluster(
            shard_count=SHARD_COUNT,
            serving_thread_count=1,
            snapshot_threshold_mib=1,
            replacement_timeout_seconds=replacement_timeout_seconds,
        )
        self.members: list[Tracker] = []
        self.disks: dict[Tracker, TrackerDisk] = {}
        self.shard_count = SHARD_COUNT
        for node_id in range(1, 6):
            self.add_tracker(range(1, 6), f"zone-{node_id % 3}")
        self.cluster.found_cluster()
        self.workload = Workload(self.cluster)

    def add_tracker(self, seed_ids: range | None, zone: str) -> Tracker:
        seeds = {each.node_id: each.config["replication_address"] for each in self.members}
        tracker = self.cluster.add_tracker(len(self.disks) + 1, seed_ids or [], zone=zone)
        if not seed_ids:
            tracker.config["seeds"] = seeds
        self.disks[tracker] = TrackerDisk(tracker)
        self.members.append(tracker)
        return tracker

    def write_setting(self, path: str, body: object) -> None:
        def send_write() -> bool:
            tracker = random.choice(self.members)
            return tracker.call_api("PUT", path, body, timeout_s=4)[0] == 200

        if not poll_until(send_write, 200, 0.5):
            self.workload.record_event("violation", text=f"PUT {path} {body} fails")

    def set_state(self, tracker: Tracker, state: str) -> None:
        log_message(f"{tracker.name}: {state}")
        self.write_setting(f"/v1/nodes/{tracker.node_id}/state", {"state": state})

    def run_action(self, action: str, tracker: Tracker) -> None:
        if action == "drain":
            self.set_state(tracker, "draining")
        elif action == "replace":
            self.set_state(tracker, "removing")
        elif action == "grow" and self.shard_count < 8:
            self.shard_count += 1
            self.write_setting("/v1/shard-count", {"shard_count": self.shard_count})

    def inject_fault(self, fault: str, tracker: Tracker, other: Tracker) -> None:
        disk, seconds = self.disks[tracker], self.random.choice((3, 12, 18, 26, 32))
        if fault in ("kill", "erase_disk", "old_disk", "change_zone"):
            tracker.stop_process()
            time.sleep(seconds)
            if fault == "erase_disk":
                tracker.erase_data()
            elif fault == "old_disk" and disk.backup_directory.exists():
                disk.restore_data()
            elif fault == "change_zone":
                tracker.config["zone"] = f"zone-{self.random.randrange(4)}"
        elif fault == "flap":
            for _ in range(5):
                tracker.send_signal(signal.SIGSTOP)
                time.sleep(self.random.uniform(0.5, 5))
                tracker.send_signal(signal.SIGCONT)
                time.sleep(self.random.uniform(0.2, 1.5))
        elif fault == "pause":
            tracker.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            tracker.send_signal(signal.SIGCONT)
        elif fault in ("isolate", "cut_links"):
            pairs = self.random.sample(list(itertools.combinations(self.members, 2)), 4)
            partitions = (
                [self.cluster.partition_trackers(tracker)]
                if fault == "isolate"
                else [Partition([first], [second]) for first, second in pairs]
            )
            time.sleep(seconds + 8)
            for partition in partitions:
                partition.reconnect_trackers()
        elif fault == "freeze_disk":
            with freeze_disk(disk.directory):
                time.sleep(seconds + 8)
        elif fault == "fill_disk":
            disk.fill_disk()
            time.sleep(seconds)
            disk.free_disk()
        elif fault == "delete_live_files":
            pattern = self.random.choice(("write-ahead-*", "groups/*/log/*", "groups/*/vote"))
            for path in tracker.data_directory.glob(f"replication/{pattern}"):
                path.unlink(missing_ok=True)
            time.sleep(seconds)
            tracker.stop_process()
            disk.discard_unsynced_writes()
        elif fault == "reuse_address":
            tracker.stop_process()
            self.members.remove(tracker)
            self.add_tracker(None, tracker.config["zone"]).change_address(tracker.address)
            self.members[-1].start_process()
            time.sleep(seconds)
            self.set_state(tracker, "removing")
        elif fault == "kill_two":
            tracker.stop_process()
            time.sleep(seconds)
            other.stop_process()
            time.sleep(8)
        elif fault == "swap_addresses":
            addresses = other.address, tracker.address
            for each, address in zip((tracker, other), addresses):
                each.stop_process()
                each.change_address(address)
        else:
            for each in self.cluster.list_running_trackers():
                each.send_signal(signal.SIGKILL)
            for each in self.members:
                each.stop_process()
                self.disks[each].discard_unsynced_writes()
            if fault == "cut_power_and_damage":
                disk.damage_files(
                    "replication/write-ahead-*", self.random.choice(DAMAGE_KINDS), self.random
                )
        for each in self.members:
            if not each.is_running():
                each.config["seeds"] = {
                    member.node_id: member.config["replication_address"] for member in self.members
                }
                each.start_process()

    def run_step(self, fault: str) -> bool:
        action = self.random.choice(ACTIONS)
        leader = self.cluster.find_leader("control", self.members)
        tracker = self.random.choice([*self.members, *([leader] * 2 if leader else [])])
        other = self.random.choice([each for each in self.members if each is not tracker])
        subject = other if fault == "reuse_address" else self.random.choice((tracker, other))
        log_message(f"STEP {fault} of {tracker.name}, {action} of {subject.name}")
        dormant_peers = [self.workload.register_dormant_peer(each) for each in range(SHARD_COUNT)]
        if not self.disks[other].backup_directory.exists():
            self.disks[other].back_up_data()
        if action == "replace":
            self.add_tracker(None, subject.config["zone"]).start_process()
            poll_until(self.members[-1].is_ready, 30)
        operator = threading.Timer(self.random.uniform(0, 2), self.run_action, (action, subject))
        operator.start()
        time.sleep(self.random.uniform(0.5, 3))
        start_time = time.monotonic()
        if not IS_CONTROL:
            self.inject_fault(fault, tracker, other)
        end_time = time.monotonic()
        operator.join()
        if action == "drain":
            self.set_state(subject, "active")
        elif action == "replace":
            self.members.remove(subject)
        member_ids = [each.node_id for each in self.members]
        is_stable = poll_until(lambda: self.cluster.is_stable(member_ids), RECOVERY_SECONDS, 1)
        if not is_stable:
            self.cluster.print_status(self.members)
            self.workload.record_event("violation", text=f"no recovery from {fault}, {action}")
            return False
        if action == "replace":
            subject.stop_process(signal.SIGTERM)
        events = list(self.workload.events)
        gap_seconds = max(
            find_longest_gap(events, each, start_time, end_time) for each in range(SHARD_COUNT)
        )
        log_message(f"gap {gap_seconds:.1f} s, stable after {time.monotonic() - end_time:.0f} s")
        if fault in SINGLE_FAULTS and gap_seconds > MAX_GAP_SECONDS:
            self.workload.record_event("violation", text=f"{gap_seconds:.0f} s gap in {fault}")
        for links in dormant_peers:
            self.workload.start_thread(self.workload.probe_wake, *links)
        time.sleep(2)
        return True


def check_history() -> tuple[bool, str]:
    argument_parser.add_argument("--seed", type=int, default=1)
    argument_parser.add_argument("--duration", type=int, default=240)
    argument_parser.add_argument("--faults", default="")
    argument_parser.add_argument("--replacement-timeout", type=int, default=20)
    options = argument_parser.parse_args()
    testbed = Testbed(options.seed, options.replacement_timeout)
    costs = create_cost_map(PREFIXES_BY_PID, lambda a, b: 1 if a == b else 10)
    publish_maps(testbed.members[0], create_network_map(PREFIXES_BY_PID), costs)
    testbed.workload.start_clients()
    faults = [*SINGLE_FAULTS, *OTHER_FAULTS]
    testbed.random.shuffle(faults)
    deadline, step_count = time.monotonic() + options.duration, 0
    for fault in itertools.cycle(options.faults.split(",") if options.faults else faults):
        if time.monotonic() > deadline or not testbed.run_step(fault):
            break
        step_count += 1
    time.sleep(10)
    events = list(testbed.workload.events)
    violations = find_violations(events)
    for tracker in testbed.cluster.trackers.values():
        if "giving up leadership" in tracker.read_log():
            violations.append(f"exception: a shard has failed on {tracker.name}")
    print(*violations[:40], sep="\n")
    counts = dict(collections.Counter(event["kind"] for event in events))
    return not violations, f"{len(violations)} violations in {step_count} steps; events: {counts}"


run_test(check_history, seconds=330, cores=3)
