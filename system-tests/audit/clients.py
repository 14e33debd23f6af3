"""Simulated viewers, peers and servers that follow the client obligations of docs/protocol.md.

Piece transfers are not simulated. All clients share one thread and one UDP socket, so the order of
their events in the history is the real order.
"""

import heapq
import itertools
import math
import random
import select
import socket
import struct
import threading
import time

from harness.peers import read_cluster_key
from harness.waiting import read_clock
from protocol.client import FIRST_VIEWER_ID, LEASE_SECONDS
from protocol.credentials import Credential, read_recipient_id
from protocol.grants import issue_access_pass
from protocol.messages import TITLES_PER_SCOPE, ZERO_STAMP
from protocol.routing import rank_shards

BUDGET_RECLAIM_SECONDS = 47
REPLY_TIMEOUT_SECONDS = 3
EXCHANGE_REPLACEMENT_SECONDS = 2
REPETITION_SECONDS = 0.25
ACCESS_PASS_RENEWAL_SECONDS = 1800
FALLBACK_SECONDS = 4
SPARSE_INTERVAL_SECONDS = 6
AUDIT_PERIOD_SECONDS = 295
EMPTY_RESTART_SECONDS = 65
POLL_SECONDS = 0.02
RECORDED_LAG_SECONDS = 0.2
PROBE_SECONDS = 0.2
PIECE_SECONDS = 2
PIECE_BYTES = 1_000_000
SLOT_KILOBITS_PER_SECOND_CHOICES = (0, 6_000, 10_000, 25_000)
TITLE_PIECE_COUNT = 150
SERVER_SLOT_COUNT = 30
FIRST_SERVER_ID = 4_000_000_000
SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35


class Link:
    """A client's state for one shard."""

    def __init__(self, shard_id, route, now):
        self.shard_id = shard_id
        self.routing_version, self.replicas = route
        self.target = self.replicas[0]
        self.stamp = ZERO_STAMP
        self.stamp_received_at = -math.inf
        self.echo_advance_until = -math.inf
        self.echo_updated_at = -math.inf
        self.paced_until = -math.inf
        self.is_paced = False
        self.interval_seconds = 4.5
        self.return_delay_seconds = 0
        self.round_count = 0
        self.remaining_attempt_count = 0
        self.has_followed_hint = False
        self.unanswered_targets = set()
        self.pending = None
        self.first_sent_at = now
        self.send_count = 0
        self.unanswered_since = None
        self.due_at = now
        self.target_budget = 0
        self.reserved_count = 0
        self.offered_budget = 0
        self.offered_lease_limit = 0
        self.lowered_offer_sequence = 0
        self.acknowledged_sequence = 0
        self.was_last_audit = False
        self.lease_deadlines = {}

    def set_stamp(self, stamp, now):
        self.stamp = stamp
        self.stamp_received_at = self.echo_updated_at = self.echo_advance_until = now

    def advance_echo(self, now):
        """Returns the stamp with time_ms advanced by 15/16 of its age, counted up to
        echo_advance_until.
        """
        if self.stamp_received_at == -math.inf:
            return self.stamp
        self.echo_updated_at = max(self.stamp_received_at, min(now, self.echo_advance_until))
        term, time_ms, cookie = self.stamp
        return (
            term,
            time_ms + int((self.echo_updated_at - self.stamp_received_at) * 1000 * 15 / 16),
            cookie,
        )

    def get_next_replica(self):
        index = self.replicas.index(self.target) + 1 if self.target in self.replicas else 0
        return self.replicas[index % len(self.replicas)]


class Client:
    """The protocol logic that viewers and servers share: retransmission, budgets and holdings."""

    is_server = False
    is_probe = False
    title_id = None
    max_interval_seconds = 4.5

    def __init__(self, workload, peer_id, slot_count, now):
        self.workload = workload
        self.random = workload.random
        self.peer_id = peer_id
        self.address = self.random.choice(workload.addresses)
        self.port = self.random.randrange(1024, 65536)
        self.credential = Credential(workload.active_key, peer_id, self.is_server, self.address)
        self.clock_offset_ms = self.random.randrange(10**9)
        self.slot_count = slot_count
        self.slot_kilobits_per_second = (
            0 if self.is_probe else self.random.choice(SLOT_KILOBITS_PER_SECOND_CHOICES)
        )
        self.access_pass = self.access_pass_title_id = None
        self.access_pass_renewal_at = now
        self.holdings = {}
        self.holdings_sequence = 1
        self.budget_hold_until = now
        self.silent_until = now
        self.has_departed = False
        self.removal_at = math.inf
        self.next_update_at = now
        workload.clients[peer_id] = self
        workload.history.record_event(
            "client",
            now,
            peer_id=peer_id,
            is_server=self.is_server,
            is_probe=self.is_probe,
            slot_count=slot_count,
            endpoint=[self.address, self.port],
            ticket_key=self.credential.ticket_key.hex(),
            clock_offset_ms=self.clock_offset_ms,
            slot_kilobits_per_second=self.slot_kilobits_per_second,
        )
        self.start_incarnation()

    def start_incarnation(self):
        self.incarnation = self.random.getrandbits(63)
        self.sequence = 0
        self.links = {}

    def is_source(self):
        return bool(self.holdings)

    def get_link(self, shard_id, now):
        if shard_id not in self.links:
            self.links[shard_id] = Link(shard_id, self.workload.routes[shard_id], now)
        return self.links[shard_id]

    def get_access_pass(self, now):
        """Returns a valid pass for title_id, or None if no title is open."""
        if self.title_id is None or self.has_departed:
            return None
        if self.access_pass_title_id != self.title_id or now >= self.access_pass_renewal_at:
            # Viewers get content passes, and one in four an id pass of the previous release.
            content_tag = self.workload.testbed.content_tags[self.title_id]
            self.access_pass = issue_access_pass(
                self.workload.active_key,
                self.peer_id,
                self.title_id,
                content_tag=content_tag if self.peer_id % 4 else b"",
            )
            self.access_pass_title_id, self.access_pass_renewal_at = (
                self.title_id,
                now + ACCESS_PASS_RENEWAL_SECONDS,
            )
        return self.access_pass

    def set_holding(self, scope, bounds):
        self.holdings_sequence += 1
        self.holdings[scope] = (self.holdings_sequence, bounds)

    def set_slot_count(self, slot_count, now):
        self.slot_count = slot_count
        self.workload.history.record_event(
            "slot_count", now, peer_id=self.peer_id, slot_count=slot_count
        )

    def poll_links(self, now):
        if now < self.silent_until:
            return
        if now >= self.next_update_at and not self.has_departed:
            self.update_state(now)
            if now < self.silent_until:
                return
        for link in list(self.links.values()):
            if now >= link.due_at and now >= link.paced_until:
                if link.pending is None or now - link.first_sent_at >= EXCHANGE_REPLACEMENT_SECONDS:
                    self.begin_exchange(link, now)
                self.transmit_exchange(link, now)

    def update_state(self, now):
        raise NotImplementedError

    def build_demand(self, link, now):
        """Returns (purpose, demand)."""
        return "HEARTBEAT", None

    def handle_answer(self, link, reply, now):
        """Receives each accepted reply other than NOT_LEADER and NO_QUORUM."""

    def build_offer(self, link, now):
        for other in self.links.values():
            if now - other.echo_updated_at >= BUDGET_RECLAIM_SECONDS:
                other.reserved_count = 0
        reserved_elsewhere = sum(
            other.reserved_count for other in self.links.values() if other is not link
        )
        available_count = (
            0 if now < self.budget_hold_until else max(0, self.slot_count - reserved_elsewhere)
        )
        budget = min(link.target_budget, available_count)
        link.reserved_count = max(link.reserved_count, budget)
        lease_limit = min(link.reserved_count, available_count)
        if budget < link.offered_budget or lease_limit < link.offered_lease_limit:
            self.holdings_sequence += 1
            link.lowered_offer_sequence = self.holdings_sequence
        link.offered_budget, link.offered_lease_limit = budget, lease_limit
        # Only unacknowledged scopes are sent, so a client never repairs a loss before it is seen.
        changed = [
            [scope, bounds]
            for scope, (sequence, bounds) in self.holdings.items()
            if sequence > link.acknowledged_sequence
        ]
        return {
            "port": self.port,
            "budget": budget,
            "lease_limit": lease_limit,
            "slot_kilobits_per_second": self.slot_kilobits_per_second,
            "clock_ms": int(now * 1000) + self.clock_offset_ms,
            "base_sequence": link.acknowledged_sequence,
            "sequence": self.holdings_sequence,
            "holdings": changed,
        }

    def begin_exchange(self, link, now):
        is_audit = self.has_departed or (
            link.acknowledged_sequence > 0
            and not link.was_last_audit
            and not self.is_probe
            and link.unanswered_since is None
            and self.random.random() < 0.12
        )
        link.was_last_audit = is_audit
        purpose, demand = ("AUDIT", None) if is_audit else self.build_demand(link, now)
        link.lease_deadlines = {
            key: deadline for key, deadline in link.lease_deadlines.items() if deadline > now
        }
        offer = self.build_offer(link, now) if self.is_source() and not is_audit else None
        self.sequence += 1
        link.pending = {
            "shard_id": link.shard_id,
            "incarnation": self.incarnation,
            "sequence": self.sequence,
            "purpose": purpose,
            "echo": link.advance_echo(now) if offer else link.stamp,
            "routing_version": link.routing_version,
            "demand": demand,
            "offer": offer,
            "access_pass": self.get_access_pass(now),
            "lease_ids": list(link.lease_deadlines)[-16:],
        }
        link.first_sent_at = now
        if link.unanswered_since is None:
            link.unanswered_since = now
        self.workload.history.record_event(
            "exchange", now, peer_id=self.peer_id, exchange=link.pending
        )

    def transmit_exchange(self, link, now):
        if self.is_probe:
            link.due_at = now + PROBE_SECONDS
            self.workload.send_datagram(
                self, link.pending, self.workload.list_tracker_endpoints(link.shard_id), now
            )
            return
        link.send_count += 1
        if link.send_count >= 3:
            is_any_tracker = link.send_count > 4 and self.random.random() < 0.3
            link.target = (
                self.random.choice(self.workload.list_tracker_endpoints(link.shard_id))
                if is_any_tracker
                else link.get_next_replica()
            )
        is_retry = tuple(link.target) in link.unanswered_targets
        link.unanswered_targets.add(tuple(link.target))
        if not link.remaining_attempt_count:
            link.round_count += 1
            link.remaining_attempt_count = self.get_attempt_limit(link)
            if (
                link.round_count == 2
                and link.pending["offer"]
                and link.pending["purpose"] != "HEARTBEAT"
            ):
                is_retry = False
        link.remaining_attempt_count -= 1
        link.due_at = (
            now + REPETITION_SECONDS
            if link.remaining_attempt_count
            else self.draw_next_round_time(link, now)
        )
        self.workload.send_datagram(
            self, {**link.pending, "is_retry": is_retry}, [link.target], now
        )

    def get_attempt_limit(self, link):
        """Returns the datagram count of round link.round_count since the shard's last answer."""
        if self.is_server:
            return 2 if link.is_paced else 8
        if link.round_count == 1:
            return 2 if link.is_paced else 1 if link.pending["purpose"] == "HEARTBEAT" else 3
        if link.round_count == 2:
            return 4 if link.is_paced or link.has_followed_hint else 3
        return 1

    def draw_next_round_time(self, link, now):
        """Returns the next of the two return times, or a time after the spacing that applies with
        no return left.
        """
        for return_count in (1, 2):
            return_at = link.unanswered_since + return_count * link.return_delay_seconds
            if return_at > now:
                return max(return_at, now + REPETITION_SECONDS)
        if now - link.unanswered_since >= 10:
            return now + self.random.uniform(5, 7)
        return now + min(3.2, 0.75 * link.interval_seconds)

    def select_other_replica(self, link, refusal, now):
        """Follows NOT_LEADER or NO_QUORUM. The exchange stays pending."""
        is_hint = refusal["reason"] == "NOT_LEADER" and link.target != link.replicas[0]
        is_first_hint = is_hint and not link.has_followed_hint
        link.unanswered_targets.discard(tuple(link.target))
        link.target = link.replicas[0] if is_hint else link.get_next_replica()
        link.has_followed_hint |= is_hint
        link.send_count = 1
        link.due_at = now + (
            POLL_SECONDS
            if is_first_hint
            else max(REPETITION_SECONDS, refusal["retry_after_ms"] / 1000)
        )

    def is_reply_acceptable(self, reply, now):
        link = self.links.get(reply["shard_id"])
        return bool(
            link
            and link.pending
            and now >= self.silent_until
            and reply["incarnation"] == self.incarnation
            and reply["sequence"] == link.pending["sequence"]
            and now - link.first_sent_at <= REPLY_TIMEOUT_SECONDS
        )

    def handle_reply(self, reply, now):
        link = self.links[reply["shard_id"]]
        route, refusal, acknowledgement = (
            reply.get("route"),
            reply.get("refusal"),
            reply.get("acknowledgement"),
        )
        if (
            route
            and route["shard_id"] == link.shard_id
            and route["routing_version"] >= link.routing_version
        ):
            link.routing_version, link.replicas = route["routing_version"], route["replicas"]
        reason = refusal["reason"] if refusal else None
        if reply["pace_ms"] and not self.is_probe:
            link.paced_until = now + reply["pace_ms"] / 1000
        if reason in ("NOT_LEADER", "NO_QUORUM"):
            if not self.is_probe:
                self.select_other_replica(link, refusal, now)
            return
        exchange, link.pending = link.pending, None
        link.send_count = link.round_count = link.remaining_attempt_count = 0
        link.unanswered_since, link.has_followed_hint, link.is_paced = (
            None,
            False,
            reply["pace_ms"] > 0,
        )
        link.unanswered_targets.clear()
        link.due_at = now + (refusal["retry_after_ms"] / 1000 if refusal else 0)
        if reason == "ECHO_REQUIRED":
            link.set_stamp(refusal["stamp"], now)
        if acknowledgement:
            self.handle_acknowledgement(link, exchange, acknowledgement, now)
        self.handle_answer(link, reply, now)
        if self.is_probe:
            link.due_at = now + PROBE_SECONDS

    def handle_acknowledgement(self, link, exchange, acknowledgement, now):
        link.set_stamp(acknowledgement["stamp"], now)
        offer = exchange["offer"]
        if exchange["purpose"] == "AUDIT":
            link.due_at = now + (self.random.uniform(10, 40) if self.has_departed else 0)
            return
        link.interval_seconds = min(
            self.max_interval_seconds, acknowledgement["interval_ms"] / 1000
        )
        link.return_delay_seconds = acknowledgement["return_delay_ms"] / 1000
        is_sparse = link.interval_seconds >= SPARSE_INTERVAL_SECONDS
        interval_share = 1 if is_sparse else self.random.uniform(2 / 3, 1)
        link.due_at = link.first_sent_at + link.interval_seconds * interval_share
        link.echo_advance_until = max(link.due_at, link.paced_until) + link.return_delay_seconds
        if not offer:
            return
        if not acknowledgement["is_echo_fresh"]:
            link.due_at = now
        elif acknowledgement["holdings_sequence"] >= link.lowered_offer_sequence:
            link.reserved_count = max(offer["budget"], acknowledgement["lease_count"])
        if acknowledgement["holdings_sequence"] < link.acknowledged_sequence:
            link.acknowledged_sequence = 0
            self.holdings_sequence += 1
        else:
            link.acknowledged_sequence = acknowledgement["holdings_sequence"]


class Server(Client):
    """Registers with every shard, and redistributes its slots at random every 5 to 15 s."""

    is_server = True

    def __init__(self, workload, peer_id, slot_count, title_ids, now):
        super().__init__(workload, peer_id, slot_count, now)
        self.title_ids = title_ids
        self.report_titles(title_ids)
        for shard_id in workload.routes:
            self.get_link(shard_id, now).target_budget = slot_count // len(workload.routes)

    def report_titles(self, title_ids):
        for scope in {title_id // TITLES_PER_SCOPE for title_id in self.title_ids}:
            bounds = set()
            for title_id in title_ids:
                if title_id // TITLES_PER_SCOPE == scope:
                    remainder = title_id % TITLES_PER_SCOPE
                    bounds ^= {remainder, remainder + 1}
            self.set_holding(scope, sorted(bounds))

    def update_state(self, now):
        self.next_update_at = now + self.random.uniform(5, 15)
        weights = [self.random.random() ** 2 + 0.05 for _ in self.links]
        if self.random.random() < 0.5:
            # Only the hottest title's shard has enough demand to fill the server.
            hottest_shard_id = self.workload.rank_shards(self.title_ids[0])[0]
            weights = [float(shard_id == hottest_shard_id) for shard_id in self.links]
        for link, weight in zip(self.links.values(), weights):
            link.target_budget = math.ceil(self.slot_count * weight / sum(weights))
        if self.random.random() < 0.3:
            self.report_titles(
                [title_id for title_id in self.title_ids if self.random.random() < 0.85]
            )
        if self.random.random() < 0.04:
            self.set_slot_count(self.random.randint(SERVER_SLOT_COUNT // 3, SERVER_SLOT_COUNT), now)
        elif self.random.random() < 0.03:
            self.silent_until = now + self.random.uniform(10, 60)


class ProbeServer(Server):
    """Keeps spare slots in every shard, and finds a new leader within PROBE_SECONDS."""

    is_probe = True

    def update_state(self, now):
        self.next_update_at = math.inf


class ProbeViewer(Client):
    """Requests a list from one shard every PROBE_SECONDS, to measure its availability."""

    is_probe = True

    def __init__(self, workload, peer_id, shard_id, title_id, now):
        super().__init__(workload, peer_id, 0, now)
        self.title_id = title_id
        self.get_link(shard_id, now)

    def update_state(self, now):
        self.next_update_at = math.inf

    def build_demand(self, link, now):
        # min_map_version stays 0, so that only the shard's own state can prevent a rollback.
        return "REPAIR", {
            "title_id": self.title_id,
            "first_piece": 0,
            "piece_count": 1,
            "slot_count": 1,
            "min_map_version": 0,
            "is_urgent": False,
            "is_fallback": True,
        }


class EmptyRestartPeer(Client):
    """Reports one title, and then restarts with an empty cache, which it reports as holdings
    sequence 0.
    """

    def __init__(self, workload, peer_id, title_id, now):
        super().__init__(workload, peer_id, 1, now)
        self.set_holding(title_id, [0, 10])
        self.get_link(0, now).target_budget = 1
        self.next_update_at = now + 6
        self.removal_at = now + EMPTY_RESTART_SECONDS

    def is_source(self):
        return True

    def update_state(self, now):
        self.next_update_at = math.inf
        self.start_incarnation()
        self.holdings, self.holdings_sequence = {}, 0
        self.budget_hold_until = now + BUDGET_RECLAIM_SECONDS
        self.get_link(0, now).target_budget = 1


class Viewer(Client):
    """Watches titles, serves its cache, and pauses, restarts, seeks and departs at random."""

    def __init__(self, workload, peer_id, now):
        super().__init__(workload, peer_id, workload.random.choice((0, 0, 1, 1, 1, 2, 3)), now)
        self.map_version = 0
        self.has_cadence = self.random.random() < workload.cadence_share
        self.retains_replaced_leases = self.random.random() < 0.25
        if self.slot_count:
            for _ in range(self.random.randint(0, 2)):
                first_piece = self.random.randrange(TITLE_PIECE_COUNT // 2)
                self.set_holding(
                    workload.draw_title_id(),
                    [first_piece, first_piece + self.random.randint(20, 75)],
                )
        self.start_title(workload.draw_title_id(), now)

    def start_title(self, title_id, now):
        self.title_id = title_id
        self.first_cached_piece = self.position = self.random.randrange(TITLE_PIECE_COUNT // 2)
        self.demand_slot_count = self.random.choice((1, 1, 1, 2, 3))
        for scope in self.holdings:
            self.get_link(self.workload.rank_shards(scope)[0], now)
        self.move_demand(self.workload.rank_shards(title_id)[0], False, now)

    def move_demand(self, shard_id, is_fallback, now):
        self.demand_shard_id, self.is_fallback, self.moved_at = shard_id, is_fallback, now
        self.listed_at = None
        link = self.get_link(shard_id, now)
        link.pending, link.due_at = None, now

    def depart_silently(self, now):
        """Stops all exchanges. A third of the sources go on auditing their stored holdings."""
        self.has_departed = True
        self.links = {
            shard_id: link
            for shard_id, link in self.links.items()
            if link.acknowledged_sequence and self.peer_id % 3 == 0
        }
        self.removal_at = now + (AUDIT_PERIOD_SECONDS if self.links else 0)
        for link in self.links.values():
            link.pending, link.due_at = None, now + self.random.uniform(5, 30)

    def update_state(self, now):
        self.next_update_at = now + PIECE_SECONDS
        self.position += 1
        if self.slot_count or self.holdings:
            self.set_holding(
                self.title_id, [max(self.first_cached_piece, self.position - 40), self.position]
            )
        draw = self.random.random()
        if draw < 0.012:
            self.depart_silently(now)
        elif draw < 0.016:
            self.silent_until = now + self.random.uniform(5, 70)
        elif draw < 0.019:
            self.start_incarnation()
            self.budget_hold_until = now + BUDGET_RECLAIM_SECONDS
            self.start_title(self.title_id, now)
        elif draw < 0.045 or self.position >= TITLE_PIECE_COUNT - 3:
            self.start_title(self.workload.draw_title_id(), now)
        elif draw < 0.06 and self.holdings:
            self.set_holding(self.random.choice(list(self.holdings)), [])
        elif draw < 0.065 and self.holdings:
            self.set_slot_count(self.random.randint(0, 3), now)
        if not self.has_departed and (self.random.random() < 0.2 or len(self.links) == 1):
            favored_shard_id = self.random.choice([self.demand_shard_id, *self.links])
            for link in self.links.values():
                link.target_budget = self.slot_count if link.shard_id == favored_shard_id else 0
        self.apply_fallback(now)

    def apply_fallback(self, now):
        link = self.links.get(self.demand_shard_id)
        if self.has_departed or link.unanswered_since is None:
            return
        if now - max(link.unanswered_since, self.moved_at) >= FALLBACK_SECONDS:
            order = self.workload.rank_shards(self.title_id)
            self.move_demand(order[(order.index(self.demand_shard_id) + 1) % len(order)], True, now)

    def build_demand(self, link, now):
        if link.shard_id != self.demand_shard_id:
            return "HEARTBEAT", None
        if self.listed_at is None:
            purpose = "JOIN"
        elif not any(deadline > now for deadline in link.lease_deadlines.values()):
            purpose = "REPAIR"
        else:
            purpose = (
                "REFRESH"
                if now - self.listed_at > 20 or self.random.random() < 0.2
                else "HEARTBEAT"
            )
        return purpose, {
            "title_id": self.title_id,
            "first_piece": self.position,
            "piece_count": self.random.choice((0, 1, 1, 3)),
            "slot_count": self.demand_slot_count,
            "min_map_version": self.map_version,
            "is_urgent": self.random.random() < 0.05,
            "is_fallback": self.is_fallback,
            "cadence": self.draw_cadence() if self.has_cadence else None,
        }

    def draw_cadence(self):
        return {
            "piece_bytes": PIECE_BYTES,
            "interval_ms": PIECE_SECONDS * 1000,
            "start_ms": self.random.choice((0, 2000, 10_000, 30_000)),
            "downlink_ms": self.random.randint(80, 400),
            "setup_ms": 50,
            "guard_ms": 100,
            "max_lead_seconds": self.random.choice((30, 120, 600)),
        }

    def handle_answer(self, link, reply, now):
        if self.has_departed:
            return
        source_list, route, refusal = reply.get("list"), reply.get("route"), reply.get("refusal")
        if source_list:
            self.map_version = max(self.map_version, source_list["map_version"])
            if not self.retains_replaced_leases:
                transfer_end = now + self.random.uniform(0, 3)
                link.lease_deadlines = {
                    key: min(deadline, transfer_end)
                    for key, deadline in link.lease_deadlines.items()
                }
            for assignment in source_list["assignments"]:
                link.lease_deadlines[assignment["lease_id"]] = link.first_sent_at + LEASE_SECONDS
        if link.shard_id != self.demand_shard_id:
            return
        if source_list:
            self.listed_at, self.is_fallback = now, False
        elif refusal and "acknowledgement" in reply:
            link.due_at = min(link.due_at, now + max(1.5, refusal["retry_after_ms"] / 1000))
        if route and route["shard_id"] != link.shard_id:
            self.move_demand(route["shard_id"], True, now)


class Workload(threading.Thread):
    """Runs all clients. Datagrams of clients other than probes are lost, duplicated and delayed at
    random.
    """

    server_count = 4

    def __init__(
        self,
        history,
        testbed,
        seed,
        viewer_count,
        title_ids,
        probe_title_id,
        storm_title_id,
        addresses,
        cadence_share=0.5,
    ):
        super().__init__(daemon=True)
        self.history, self.testbed, self.viewer_count = history, testbed, viewer_count
        self.title_ids, self.addresses, self.cadence_share = title_ids, addresses, cadence_share
        self.random = random.Random(seed)
        self.active_key = read_cluster_key()
        self.routes = testbed.fetch_routes()
        self.shard_orders = {
            title_id: rank_shards(title_id, len(self.routes)) for title_id in title_ids
        }
        self.clients, self.credentials = {}, {}
        self.delayed_datagrams = []
        self.viewer_ids = itertools.count(FIRST_VIEWER_ID)
        self.probe_title_id = probe_title_id
        self.departure_share = 0
        self.is_empty_restart_requested = False
        self.is_stopping = False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setblocking(False)
        now, shard_count = read_clock(), len(self.routes)
        for index in range(self.server_count):
            Server(self, FIRST_SERVER_ID + index, SERVER_SLOT_COUNT, title_ids, now)
        ProbeServer(
            self, FIRST_SERVER_ID + self.server_count, 50 * shard_count, [probe_title_id], now
        )
        ProbeServer(
            self,
            FIRST_SERVER_ID + self.server_count + 1,
            10_000 * shard_count,
            [storm_title_id],
            now,
        )
        for shard_id in self.routes:
            ProbeViewer(self, next(self.viewer_ids), shard_id, probe_title_id, now)

    def draw_title_id(self):
        """Draws from a Zipf distribution with exponent 1.2."""
        return self.random.choices(
            self.title_ids, [rank**-1.2 for rank in range(1, len(self.title_ids) + 1)]
        )[0]

    def rank_shards(self, title_id):
        return self.shard_orders[title_id]

    def list_tracker_endpoints(self, shard_id):
        return self.testbed.list_datagram_endpoints(shard_id)

    def send_datagram(self, client, exchange, targets, now):
        self.credentials[client.peer_id] = client.credential
        self.history.record_event(
            "send",
            now,
            peer_id=client.peer_id,
            shard_id=exchange["shard_id"],
            sequence=exchange["sequence"],
            is_audit=exchange["purpose"] == "AUDIT",
        )
        datagram = client.credential.seal_exchange(exchange)
        draw = 1 if client.is_probe else self.random.random()
        if draw < 0.02:
            # A delayed copy goes to every tracker, so that it also reaches a later leader.
            for target in self.list_tracker_endpoints(exchange["shard_id"]):
                heapq.heappush(
                    self.delayed_datagrams,
                    (now + 4000 * draw * self.random.random() ** 2, datagram, target),
                )
        if draw >= 0.01:
            for target in targets:
                self.write_datagram(datagram, target)

    def write_datagram(self, datagram, target):
        try:
            self.socket.sendto(datagram, tuple(target))
        except BlockingIOError:
            pass  # Equivalent to a lost datagram.

    def receive_datagrams(self):
        """Drains the socket, so that a backlog of replies cannot cause further retransmissions."""
        while True:
            try:
                datagram, control_messages, _, origin = self.socket.recvmsg(2048, 64)
            except BlockingIOError:
                return
            seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
            queue_seconds = max(0, time.time() - seconds - nanoseconds / 1e9)
            now = read_clock()
            peer_id = read_recipient_id(datagram)
            reply = self.credentials[peer_id].open_reply(datagram)
            route = reply.get("route")
            if route and route["routing_version"] >= self.routes[route["shard_id"]][0]:
                self.routes[route["shard_id"]] = (route["routing_version"], route["replicas"])
            client = self.clients.get(peer_id)
            is_accepted = bool(
                client
                and client.is_reply_acceptable(reply, now)
                and (client.is_probe or self.random.random() >= 0.01)
            )
            self.history.record_event(
                "reply",
                now,
                arrived_at=now - queue_seconds,
                peer_id=peer_id,
                origin=origin[0],
                is_accepted=is_accepted,
                reply=reply,
            )
            if is_accepted:
                client.handle_reply(reply, now)

    def update_population(self, now):
        viewers = [
            client
            for client in self.clients.values()
            if isinstance(client, Viewer) and not client.has_departed
        ]
        departure_share, self.departure_share = self.departure_share, 0
        for viewer in self.random.sample(viewers, int(len(viewers) * departure_share)):
            viewer.depart_silently(now)
        if self.is_empty_restart_requested:
            self.is_empty_restart_requested = False
            EmptyRestartPeer(self, next(self.viewer_ids), self.probe_title_id, now)
        for _ in range(min(2, self.viewer_count - len(viewers))):
            Viewer(self, next(self.viewer_ids), now)
        self.clients = {
            peer_id: client for peer_id, client in self.clients.items() if now < client.removal_at
        }

    def run(self):
        next_poll_at = read_clock()
        while not self.is_stopping:
            select.select([self.socket], [], [], max(0, next_poll_at - read_clock()))
            self.receive_datagrams()
            now = read_clock()
            if now < next_poll_at:
                continue
            if now - next_poll_at > RECORDED_LAG_SECONDS:
                self.history.record_event("client_lag", now, seconds=now - next_poll_at)
            next_poll_at = now + POLL_SECONDS
            while self.delayed_datagrams and self.delayed_datagrams[0][0] <= now:
                self.write_datagram(*heapq.heappop(self.delayed_datagrams)[1:])
            self.update_population(now)
            for client in self.clients.values():
                client.poll_links(now)
