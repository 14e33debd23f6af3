"""Fault injection. Each fault repairs what it broke; the runner then waits until the cluster is
ready.
"""

import itertools
import os
import random
import signal
import threading
import time

from harness.peers import get_datagram_endpoint
from harness.tracker import ADMIN_PORT, REPLICATION_PORT
from harness.waiting import log_message, poll_until, read_clock
from clients import EMPTY_RESTART_SECONDS
from storm import run_join_storm
from testbed import CLIENT_ADDRESS, SHARD_COUNT, AdminError
from tracker_disk import DAMAGE_KINDS

READY_TIMEOUT_SECONDS = 90
WRITE_AHEAD_PATTERN = "**/write-ahead-?"
SEGMENT_PATTERN = "**/groups/*/log/*"


def register_fault(is_tolerated, is_default=True):
    """`is_tolerated` means that every shard keeps a quorum that clients can reach, so it must keep
    answering.
    """

    def register(function):
        function.is_tolerated, function.is_default = is_tolerated, is_default
        return function

    return register


def set_inbound_rules(tracker, rules):
    log_message(f"{tracker.name}: inbound rules {rules}")
    tracker.set_firewall(*rules)


def drop_packets_from(tracker, others):
    set_inbound_rules(tracker, [f"ip saddr {other.address} drop" for other in others])


def read_cpu_ticks():
    """Returns (steal, total) ticks of the CPUs in this process's affinity mask. Steal time
    lengthens every gap.
    """
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    with open("/proc/stat") as table:
        rows = [list(map(int, row[1:9])) for row in map(str.split, table) if row[0] in names]
    return sum(row[7] for row in rows), sum(map(sum, rows))


class MapPublisher(threading.Thread):
    """Publishes a cost patch through a random tracker about every 2 s, during every fault."""

    def __init__(self, testbed, group_names, seed):
        super().__init__(daemon=True)
        self.testbed, self.group_names = testbed, group_names
        self.random = random.Random(seed)
        self.stop_event = threading.Event()

    def publish_patch(self, tracker, headers=None):
        source, destination = self.random.sample(self.group_names, 2)
        patch = {"cost-map": {source: {destination: round(self.random.uniform(2, 60), 3)}}}
        started_at = read_clock()
        try:
            version = int(
                self.testbed.call_tracker(tracker, "POST", "/v1/maps?costs=patch", patch, headers)[
                    "version"
                ]
            )
        except AdminError:
            version = None
        self.testbed.history.record_event("map_push", started_at=started_at, version=version)

    def run(self):
        while not self.stop_event.wait(self.random.uniform(0.5, 3)):
            self.publish_patch(self.random.choice(self.testbed.trackers))


class FaultInjector:
    def __init__(self, testbed, workload, map_publisher, options, hot_title_name, storm_title_id):
        self.testbed, self.workload, self.map_publisher, self.options = (
            testbed,
            workload,
            map_publisher,
            options,
        )
        self.hot_title_name, self.storm_title_id = hot_title_name, storm_title_id
        self.random = random.Random(options.seed)
        self.disks, self.storm_count = testbed.disks, 0
        self.damage_kinds = itertools.cycle(
            random.Random(options.seed).sample(DAMAGE_KINDS, len(DAMAGE_KINDS))
        )

    @classmethod
    def list_faults(cls):
        """Returns the faults by name, in the order of definition, on which a seed depends."""
        return {
            name: member
            for each in reversed(cls.__mro__)
            for name, member in vars(each).items()
            if hasattr(member, "is_tolerated")
        }

    def run_fault(self, name):
        """Returns whether the cluster became ready within READY_TIMEOUT_SECONDS of the repair."""
        history = self.testbed.history
        log_message(f"=== {name}")
        started_at, (start_steal, start_total) = read_clock(), read_cpu_ticks()
        getattr(self, name)()
        repaired_at = read_clock()
        is_ready = poll_until(self.testbed.is_ready, READY_TIMEOUT_SECONDS, 0.5)
        ready_seconds = read_clock() - repaired_at
        if not is_ready:
            self.testbed.run_admin_command("status")
        exited_ids = [
            tracker.node_id for tracker in self.testbed.trackers if not tracker.is_running()
        ]
        self.sleep_between(2, 5)
        end_steal, end_total = read_cpu_ticks()
        history.record_event(
            "fault",
            steal_share=(end_steal - start_steal) / (end_total - start_total),
            name=name,
            started_at=started_at,
            repaired_at=repaired_at,
            is_ready=is_ready,
            ready_seconds=ready_seconds,
            is_tolerated=getattr(self, name).is_tolerated,
            exited_ids=exited_ids,
        )
        return is_ready

    def sleep_between(self, min_seconds, max_seconds):
        time.sleep(self.random.uniform(min_seconds, max_seconds))

    def draw_leader(self, group_id=None):
        """Returns the leader of `group_id` or of a random shard, and the other trackers in random
        order.
        """
        leader = self.testbed.find_leader(group_id or f"shard-{self.random.randrange(SHARD_COUNT)}")
        others = [tracker for tracker in self.testbed.trackers if tracker is not leader]
        self.random.shuffle(others)
        return leader, others

    def clear_firewalls(self):
        for tracker in self.testbed.trackers:
            set_inbound_rules(tracker, [])

    def isolate_tracker(self, tracker):
        others = [other for other in self.testbed.trackers if other is not tracker]
        drop_packets_from(tracker, others)
        for other in others:
            drop_packets_from(other, [tracker])

    def crash_trackers(self, trackers):
        for tracker in trackers:
            tracker.send_signal(signal.SIGKILL)
        for tracker in trackers:
            tracker.popen.wait()

    def cut_power(self, trackers):
        self.crash_trackers(trackers)
        for tracker in trackers:
            self.disks[tracker].discard_unsynced_writes()

    def damage_disk(self, tracker, pattern):
        self.disks[tracker].damage_files(pattern, next(self.damage_kinds), self.random)

    def cut_power_to_all_and_damage(self, pattern):
        leader, _ = self.draw_leader()
        self.cut_power(self.testbed.trackers)
        self.damage_disk(leader, pattern)
        for tracker in self.testbed.trackers:
            tracker.start_process()

    def observe_outage(self):
        time.sleep(self.options.outage_seconds)
        self.testbed.run_admin_command("status")

    def add_tracker(self):
        seed_ids = [tracker.node_id for tracker in self.testbed.trackers if tracker.is_running()]
        tracker = self.testbed.configure_tracker(seed_ids)
        tracker.start_process()
        return tracker

    def remove_tracker(self, tracker):
        def is_removed():
            member_ids = self.testbed.fetch_member_ids()
            return member_ids and tracker.node_id not in member_ids

        self.testbed.run_admin_command("node", "remove", tracker.node_id)
        if poll_until(is_removed, READY_TIMEOUT_SECONDS, 0.5):
            self.testbed.retire_tracker(tracker)

    def wait_until_member(self, tracker):
        poll_until(
            lambda: tracker.node_id in (self.testbed.fetch_member_ids() or ()),
            READY_TIMEOUT_SECONDS,
            0.5,
        )

    def force_recovery(self, lost):
        """Follows "Recover a lost quorum" of docs/runbook.md."""
        self.testbed.run_admin_command("node", "recover", lost.node_id, "--accept-data-loss")
        self.testbed.retire_tracker(lost)
        self.add_tracker()

    def return_to_stale_quorum(self, is_empty):
        """Only the leader and one follower commit. The follower then loses its disk while the
        leader is down.
        """
        leader, (follower, lagging, *_) = self.draw_leader()
        if not is_empty:
            self.disks[follower].back_up_data()
        self.isolate_tracker(lagging)
        self.sleep_between(8, 12)
        is_leader_paused = self.random.random() < 0.5
        leader.send_signal(signal.SIGSTOP if is_leader_paused else signal.SIGKILL)
        follower.stop_process()
        follower.erase_data() if is_empty else self.disks[follower].restore_data()
        self.clear_firewalls()
        follower.start_process()
        self.sleep_between(10, 14)
        if is_leader_paused:
            leader.send_signal(signal.SIGCONT)
        else:
            leader.stop_process()
            leader.start_process()

    @register_fault(is_tolerated=True)
    def kill_leader(self):
        leader, _ = self.draw_leader()
        leader.stop_process()
        self.sleep_between(1, 10)
        leader.start_process()

    @register_fault(is_tolerated=True)
    def kill_control_leader_during_map_push(self):
        leader, others = self.draw_leader("control")
        tracker = self.random.choice([leader, *others])
        # The headers are fetched first, so that the kill interrupts the push itself.
        headers = tracker.fetch_write_headers()
        push = threading.Thread(target=self.map_publisher.publish_patch, args=[tracker, headers])
        push.start()
        self.sleep_between(0.005, 0.06)
        leader.stop_process()
        push.join()
        self.sleep_between(2, 5)
        leader.start_process()

    @register_fault(is_tolerated=False)
    def kill_all(self):
        self.crash_trackers(self.testbed.trackers)
        for tracker in self.testbed.trackers:
            tracker.start_process()

    @register_fault(is_tolerated=False)
    def cut_power_to_all(self):
        self.crash_trackers(self.testbed.trackers)
        for tracker in self.testbed.trackers:
            self.disks[tracker].discard_unsynced_writes()
        for tracker in self.testbed.trackers:
            tracker.start_process()

    @register_fault(is_tolerated=False, is_default=False)
    def cut_power_to_all_and_erase_one_disk(self):
        leader, others = self.draw_leader()
        self.crash_trackers(self.testbed.trackers)
        for tracker in self.testbed.trackers:
            self.disks[tracker].discard_unsynced_writes()
        self.random.choice([leader, *others]).erase_data()
        for tracker in self.testbed.trackers:
            tracker.start_process()

    @register_fault(is_tolerated=True)
    def pause_leader(self):
        leader, _ = self.draw_leader()
        self.workload.departure_share = 0.3
        self.sleep_between(0, 1)
        leader.send_signal(signal.SIGSTOP)
        time.sleep(self.random.choice((0.8, 2, 6, 23)))
        leader.send_signal(signal.SIGCONT)

    @register_fault(is_tolerated=False)
    def pause_all(self):
        self.workload.departure_share = 0.3
        self.sleep_between(0, 1)
        for tracker in self.testbed.trackers:
            tracker.send_signal(signal.SIGSTOP)
        time.sleep(self.random.choice((4, 22, 22, 50)))
        for tracker in self.testbed.trackers:
            tracker.send_signal(signal.SIGCONT)

    @register_fault(is_tolerated=True)
    def isolate_leader(self):
        self.isolate_tracker(self.draw_leader()[0])
        time.sleep(self.random.choice((5, 12, 25)))
        self.clear_firewalls()

    @register_fault(is_tolerated=True)
    def drop_packets_to_leader(self):
        leader, others = self.draw_leader()
        drop_packets_from(leader, others)
        self.sleep_between(5, 15)
        self.clear_firewalls()

    @register_fault(is_tolerated=True)
    def drop_packets_from_leader(self):
        leader, others = self.draw_leader()
        for other in others:
            drop_packets_from(other, [leader])
        self.sleep_between(5, 15)
        self.clear_firewalls()

    @register_fault(is_tolerated=True)
    def cut_one_link(self):
        leader, others = self.draw_leader()
        drop_packets_from(leader, others[:1])
        drop_packets_from(others[0], [leader])
        self.sleep_between(8, 15)
        self.clear_firewalls()

    @register_fault(is_tolerated=True, is_default=False)
    def block_replication_port_of_leader(self):
        """The leader's outbound connections work, but nobody can reach its replication port."""
        leader, _ = self.draw_leader()
        set_inbound_rules(leader, [f"tcp dport {REPLICATION_PORT} drop"])
        self.sleep_between(15, 20)
        self.clear_firewalls()

    @register_fault(is_tolerated=False, is_default=False)
    def cut_clients_from_leader(self):
        """Lasts longer than the 47 s after which sources reclaim the shard's budgets."""
        set_inbound_rules(
            self.draw_leader()[0], [f"ip saddr {CLIENT_ADDRESS} meta l4proto udp drop"]
        )
        time.sleep(55)
        self.clear_firewalls()

    @register_fault(is_tolerated=True)
    def restart_leader_with_empty_disk(self):
        leader, _ = self.draw_leader()
        leader.stop_process()
        leader.erase_data()
        leader.start_process()

    @register_fault(is_tolerated=True)
    def restart_leader_with_old_disk(self):
        leader, _ = self.draw_leader()
        if not self.disks[leader].backup_directory.exists():
            self.disks[leader].back_up_data()
            self.sleep_between(5, 8)
        leader.stop_process()
        self.disks[leader].restore_data()
        leader.start_process()

    @register_fault(is_tolerated=False)
    def return_old_disk_to_stale_quorum(self):
        self.return_to_stale_quorum(is_empty=False)

    @register_fault(is_tolerated=False, is_default=False)
    def return_empty_disk_to_stale_quorum(self):
        self.return_to_stale_quorum(is_empty=True)

    @register_fault(is_tolerated=True, is_default=False)
    def damage_write_ahead_log_of_leader(self):
        leader, _ = self.draw_leader()
        self.cut_power([leader])
        self.damage_disk(leader, WRITE_AHEAD_PATTERN)
        leader.start_process()

    @register_fault(is_tolerated=False, is_default=False)
    def cut_power_to_all_and_damage_one_write_ahead_log(self):
        self.cut_power_to_all_and_damage(WRITE_AHEAD_PATTERN)

    @register_fault(is_tolerated=False, is_default=False)
    def cut_power_to_all_and_damage_segments_of_one(self):
        self.cut_power_to_all_and_damage(SEGMENT_PATTERN)

    @register_fault(is_tolerated=False, is_default=False)
    def return_damaged_write_ahead_log_to_stale_quorum(self):
        """Only two trackers commit, and both lose power. The damaged one returns first."""
        damaged, (intact, lagging, *_) = self.draw_leader()
        self.isolate_tracker(lagging)
        self.sleep_between(8, 12)
        self.cut_power([damaged, intact])
        self.damage_disk(damaged, WRITE_AHEAD_PATTERN)
        self.clear_firewalls()
        damaged.start_process()
        self.sleep_between(10, 14)
        intact.start_process()

    @register_fault(is_tolerated=False, is_default=False)
    def cut_power_to_all_during_recovery(self):
        """The second power loss hits the replay of the write-ahead log, or the elections."""
        self.cut_power_to_all()
        self.sleep_between(1, 7)
        self.cut_power_to_all()

    @register_fault(is_tolerated=True)
    def split_title_during_failover(self):
        self.testbed.run_admin_command(
            "title",
            "split",
            self.hot_title_name,
            "--partitions",
            self.random.randint(2, SHARD_COUNT),
            "--hours",
            1,
        )
        self.sleep_between(0, 3)
        self.kill_leader()

    @register_fault(is_tolerated=True)
    def replace_live_tracker(self):
        leader, _ = self.draw_leader()
        self.wait_until_member(self.add_tracker())
        self.remove_tracker(leader)

    @register_fault(is_tolerated=True, is_default=False)
    def replace_dead_tracker(self):
        leader, _ = self.draw_leader()
        leader.stop_process()
        self.wait_until_member(self.add_tracker())
        self.remove_tracker(leader)

    @register_fault(is_tolerated=True, is_default=False)
    def erase_disk_after_seeds_are_replaced(self):
        """Follows "Add", "Remove" and "Replace a disk" of docs/runbook.md, none of which changes
        `seeds`.
        """
        oldest, *others = self.testbed.trackers
        for other in others:
            self.wait_until_member(self.add_tracker())
            self.remove_tracker(other)
        poll_until(self.testbed.is_ready, READY_TIMEOUT_SECONDS, 0.5)
        oldest.stop_process()
        oldest.erase_data()
        oldest.start_process()

    @register_fault(is_tolerated=False, is_default=False)
    def crash_during_membership_change(self):
        """One tracker returns with a copy of its disk from before the change."""
        leaving, (staying, *_) = self.draw_leader()
        self.disks[staying].back_up_data()
        self.wait_until_member(self.add_tracker())
        self.testbed.call_any_tracker(
            "PUT", f"/v1/nodes/{leaving.node_id}/state", {"state": "removing"}
        )
        self.sleep_between(0.2, 4)
        self.crash_trackers(self.testbed.trackers)
        for tracker in self.testbed.trackers:
            self.disks[tracker].discard_unsynced_writes()
        self.disks[staying].restore_data()
        for tracker in self.testbed.trackers:
            tracker.start_process()
        time.sleep(15)
        self.remove_tracker(leaving)

    @register_fault(is_tolerated=False)
    def restart_all_without_waiting(self):
        for tracker in self.testbed.trackers:
            tracker.stop_process(signal.SIGTERM)
            tracker.start_process()
            self.sleep_between(0.5, 3)

    @register_fault(is_tolerated=True, is_default=False)
    def restart_all_as_documented(self):
        for tracker in self.testbed.trackers:
            tracker.stop_process(signal.SIGTERM)
            tracker.start_process()
            poll_until(self.testbed.is_ready, READY_TIMEOUT_SECONDS, 0.5)

    @register_fault(is_tolerated=True)
    def fill_leader_disk(self):
        leader, _ = self.draw_leader()
        self.disks[leader].fill_disk()
        self.sleep_between(10, 14)
        self.disks[leader].free_disk()
        leader.stop_process(signal.SIGTERM)
        leader.start_process()

    @register_fault(is_tolerated=False, is_default=False)
    def fill_all_disks_briefly(self):
        for tracker in self.testbed.trackers:
            self.disks[tracker].fill_disk()
        time.sleep(5)
        for tracker in self.testbed.trackers:
            self.disks[tracker].free_disk()
        self.observe_outage()
        # The documented rolling restart: each tracker in turn, each with 15 s to become ready.
        for tracker in self.testbed.trackers:
            tracker.stop_process(signal.SIGTERM)
            tracker.start_process()
            poll_until(self.testbed.is_ready, 15, 0.5)

    @register_fault(is_tolerated=False, is_default=False)
    def fill_one_disk_then_restart_another(self):
        full, (restarted, *_) = self.draw_leader()
        self.disks[full].fill_disk()
        time.sleep(8)
        self.disks[full].free_disk()
        restarted.stop_process(signal.SIGTERM)
        restarted.start_process()
        self.observe_outage()
        full.stop_process(signal.SIGTERM)
        full.start_process()

    @register_fault(is_tolerated=False, is_default=False)
    def lose_one_then_restart_another(self):
        lost, (restarted, *_) = self.draw_leader()
        lost.stop_process()
        time.sleep(35)
        restarted.stop_process(signal.SIGTERM)
        restarted.start_process()
        self.observe_outage()
        self.force_recovery(lost)

    @register_fault(is_tolerated=False, is_default=False)
    def restart_all_and_lose_one(self):
        lost, others = self.draw_leader()
        self.crash_trackers(self.testbed.trackers)
        for tracker in others:
            tracker.start_process()
        self.observe_outage()
        self.force_recovery(lost)

    @register_fault(is_tolerated=False, is_default=False)
    def restart_all_and_replace_one_machine(self):
        """The lost tracker returns under its node_id with an empty disk, which needs no forced
        recovery.
        """
        lost, others = self.draw_leader()
        self.crash_trackers(self.testbed.trackers)
        for tracker in others:
            tracker.start_process()
        self.observe_outage()
        lost.erase_data()
        lost.start_process()

    @register_fault(is_tolerated=True, is_default=False)
    def block_map_distribution(self):
        """Replication works, but one shard leader can exchange no maps with the other trackers."""
        leader, others = self.draw_leader()
        set_inbound_rules(
            leader,
            [
                f"ip saddr {other.address} tcp {port} {ADMIN_PORT} drop"
                for other in others
                for port in ("sport", "dport")
            ],
        )
        self.observe_outage()
        others[0].stop_process()
        time.sleep(5)
        others[0].start_process()
        time.sleep(20)
        self.clear_firewalls()

    @register_fault(is_tolerated=True, is_default=False)
    def restart_peer_with_holdings_sequence_zero(self):
        self.workload.is_empty_restart_requested = True
        time.sleep(EMPTY_RESTART_SECONDS)

    @register_fault(is_tolerated=True, is_default=False)
    def send_join_storm(self):
        shard_id = self.random.randrange(SHARD_COUNT)
        leader = self.testbed.find_leader(f"shard-{shard_id}")
        target = get_datagram_endpoint(leader, shard_id)
        rate = self.options.storm_rates[self.storm_count % len(self.options.storm_rates)]
        counts = run_join_storm(
            self.workload.active_key,
            self.workload.addresses,
            self.storm_count,
            shard_id,
            self.storm_title_id,
            target,
            rate,
            duration=8,
        )
        self.storm_count += 1
        log_message(f"join storm at {rate}/s on tracker {leader.node_id}: {counts}")
        print(
            {
                name: value
                for name, value in leader.fetch_metrics().items()
                if "dropped_datagrams" in name
            }
        )
        self.testbed.history.record_event("storm", rate=rate, counts=counts)

    @register_fault(is_tolerated=False, is_default=False)
    def roll_back_all_disks(self):
        """A negative control that breaks the product's assumptions: the audit must report
        violations.
        """
        for tracker in self.testbed.trackers:
            self.disks[tracker].back_up_data()
        time.sleep(20)
        self.crash_trackers(self.testbed.trackers)
        for tracker in self.testbed.trackers:
            self.disks[tracker].restore_data()
            tracker.start_process()
        time.sleep(15)
