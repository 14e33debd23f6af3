"""Clients that use the parts of docs/protocol.md that clients.py omits. extended_audit.py lists
them.
"""

import http.client
import json
import math
import queue
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from harness.http_client import open_connection
from harness.waiting import read_clock
from protocol.client import send_http_exchange
from protocol.credentials import Credential, read_recipient_id
from protocol.encoding import UINT64_MASK, encode_holdings
from protocol.grants import CELLS_PER_FRAME, CONTENT_TAG_BYTES, issue_access_pass
from protocol.json_messages import decode_json_reply
from protocol.messages import (
    FAILURE_KINDS,
    HINTS_CAPABILITY,
    REACHABILITIES,
    RELAYS_CAPABILITY,
    TITLE_MOVES_CAPABILITY,
)
from protocol.routing import rank_shards
from clients import (
    BUDGET_RECLAIM_SECONDS,
    FIRST_SERVER_ID,
    TITLE_PIECE_COUNT,
    Client,
    Server,
    Viewer,
    Workload,
)

OTHER_CONTENT_TAG = b"\xee" * CONTENT_TAG_BYTES
CELL_INDEXES = range(CELLS_PER_FRAME)
NO_SLOTS = (0,) * CELLS_PER_FRAME
MAX_HOLDINGS_BYTES = 640
DORMANT_RETURN_SECONDS = 240
FIRST_UNPUBLISHED_TITLE_ID = 5000
EXTENDED_SERVER_SLOT_COUNT = 90
EARLY_REFRESH_SECONDS = 13
ALL_CAPABILITIES = HINTS_CAPABILITY | RELAYS_CAPABILITY | TITLE_MOVES_CAPABILITY
# The weight of each (schema_version, capabilities). Release dc6fd203's viewers have (0, 0).
VIEWER_KIND_WEIGHTS = {
    (0, 0): 4,
    (1, HINTS_CAPABILITY): 1,
    (1, RELAYS_CAPABILITY): 2,
    (1, ALL_CAPABILITIES): 13,
}


def expand_slots(count, cells):
    return (
        tuple(count + (cells >> index & 1) for index in CELL_INDEXES)
        if cells
        else (count,) * CELLS_PER_FRAME
    )


def round_slots_down(slots):
    """Returns the greatest (count, cells) that does not exceed `slots` in any cell."""
    count = min(slots)
    return count, 0 if max(slots) == count else sum(
        1 << index for index in CELL_INDEXES if slots[index] > count
    )


def is_any_cell_lower(slots, other_slots):
    return slots != other_slots and any(count < other for count, other in zip(slots, other_slots))


class ExtendedClient(Client):
    """Adds budgets for each cell, incomplete updates, changes of address and HTTPS."""

    is_http = False
    alternate_endpoint = None
    schema_version = 1
    capabilities = 0

    def get_link(self, shard_id, now):
        is_new = shard_id not in self.links
        link = super().get_link(shard_id, now)
        if is_new:
            link.reserved_slots = link.budget_slots = link.limit_slots = NO_SLOTS
            link.target_cells, link.mapping_cookie, link.is_dormant = 0, 0, False
            link.failures, link.copy_order, link.lease_sources = [], None, {}
            link.latest_sequence = 0
        return link

    def set_address(self, address):
        self.address = address
        self.credential = Credential(
            self.workload.active_key, self.peer_id, self.is_server, address
        )
        for link in self.links.values():
            link.pending = None

    def build_offer(self, link, now):
        available = (0 if now < self.budget_hold_until else self.slot_count,) * CELLS_PER_FRAME
        for other in self.links.values():
            if now - other.echo_updated_at >= BUDGET_RECLAIM_SECONDS:
                other.reserved_slots = NO_SLOTS
            if other is not link and other.reserved_slots != NO_SLOTS:
                available = tuple(
                    max(0, count - reserved)
                    for count, reserved in zip(available, other.reserved_slots)
                )
        target = (
            NO_SLOTS if link.is_dormant else expand_slots(link.target_budget, link.target_cells)
        )
        budget, budget_cells = round_slots_down(tuple(map(min, target, available)))
        budget_slots = expand_slots(budget, budget_cells)
        link.reserved_slots = tuple(map(max, link.reserved_slots, budget_slots))
        lease_limit, limit_cells = round_slots_down(tuple(map(min, link.reserved_slots, available)))
        limit_slots = expand_slots(lease_limit, limit_cells)
        if is_any_cell_lower(budget_slots, link.budget_slots) or is_any_cell_lower(
            limit_slots, link.limit_slots
        ):
            self.holdings_sequence += 1
            link.lowered_offer_sequence = self.holdings_sequence
        link.budget_slots, link.limit_slots = budget_slots, limit_slots
        changes = sorted(
            (sequence, scope, bounds)
            for scope, (sequence, bounds) in self.holdings.items()
            if sequence > link.acknowledged_sequence
        )
        holdings, byte_count = [], 0
        for _, scope, bounds in changes:
            byte_count += len(encode_holdings([[scope, bounds]])) - 2
            if byte_count > MAX_HOLDINGS_BYTES:
                break
            holdings.append([scope, bounds])
        is_complete = len(holdings) == len(changes)
        return {
            "port": self.port,
            "budget": budget,
            "budget_cells": budget_cells,
            "lease_limit": lease_limit,
            "lease_limit_cells": limit_cells,
            "slot_kilobits_per_second": self.slot_kilobits_per_second,
            "load_percent": self.random.choice((0, 0, 30, 100)),
            "alternate_endpoint": self.alternate_endpoint,
            "clock_ms": int(now * 1000) + self.clock_offset_ms,
            "base_sequence": link.acknowledged_sequence,
            "sequence": self.holdings_sequence if is_complete else changes[len(holdings) - 1][0],
            "is_complete": is_complete,
            "holdings": holdings,
        }

    def build_extra_fields(self, link, purpose, demand, now):
        return {}

    def begin_exchange(self, link, now):
        is_audit = self.has_departed or (
            link.acknowledged_sequence > 0
            and not link.was_last_audit
            and link.unanswered_since is None
            and self.random.random() < 0.08
        )
        link.was_last_audit = is_audit
        purpose, demand = ("AUDIT", None) if is_audit else self.build_demand(link, now)
        link.lease_deadlines = dict(
            [item for item in link.lease_deadlines.items() if item[1] > now][-16:]
        )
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
            "lease_ids": list(link.lease_deadlines),
            "schema_version": self.schema_version,
            "capabilities": self.capabilities,
            "audit_first_scope": self.random.choice([0, 0, *self.holdings][:40]) if is_audit else 0,
            **({} if is_audit else self.build_extra_fields(link, purpose, demand, now)),
        }
        link.first_sent_at, link.is_pending_http = now, self.is_http
        link.latest_sequence = self.sequence
        if link.unanswered_since is None:
            link.unanswered_since = now
        self.workload.history.record_event(
            "exchange",
            now,
            peer_id=self.peer_id,
            exchange=link.pending,
            address=self.address,
            is_http=self.is_http,
            ticket_key=self.credential.ticket_key.hex(),
        )

    def handle_acknowledgement(self, link, exchange, acknowledgement, now):
        super().handle_acknowledgement(link, exchange, acknowledgement, now)
        if "mapping" in acknowledgement:
            link.mapping_cookie = acknowledgement["mapping"]["cookie"]
        link.failures = [
            failure for failure in link.failures if failure not in exchange.get("failures", ())
        ]
        if offer := exchange["offer"]:
            if (
                acknowledgement["is_echo_fresh"]
                and acknowledgement["holdings_sequence"] >= link.lowered_offer_sequence
            ):
                leased = (
                    expand_slots(
                        acknowledgement["lease_count"] - 1,
                        ~acknowledgement["idle_cells"] & UINT64_MASK,
                    )
                    if acknowledgement["lease_count"]
                    else NO_SLOTS
                )
                link.reserved_slots = tuple(map(max, link.budget_slots, leased))
            if not offer["is_complete"]:
                link.due_at = min(link.due_at, now + self.random.uniform(0, 3))


class ExtendedServer(ExtendedClient, Server):
    def __init__(self, workload, peer_id, slot_count, title_ids, now):
        super().__init__(workload, peer_id, slot_count, title_ids, now)
        if peer_id % 4 == 1:
            self.alternate_endpoint = [f"2001:db8:ffff::{peer_id % 1000}", self.port]
        elif peer_id % 4 == 2:
            self.alternate_endpoint = [self.address, self.port]
            self.set_address(f"2001:db8:ffff::{peer_id % 1000}")

    def update_state(self, now):
        self.next_update_at = now + self.random.uniform(3, 10)
        weights = [self.random.random() ** 2 + 0.05 for _ in self.workload.routes]
        weights[self.workload.rank_shards(self.title_ids[0])[0]] += 1
        for shard_id, weight in enumerate(weights):
            link = self.get_link(shard_id, now)
            link.target_budget = int(self.slot_count * weight / sum(weights))
            link.target_cells = self.workload.draw_cells()
        draw = self.random.random()
        if draw < 0.15:
            self.report_titles(
                [title_id for title_id in self.title_ids if self.random.random() < 0.85]
            )
        elif draw < 0.2:
            self.set_slot_count(
                self.random.randint(EXTENDED_SERVER_SLOT_COUNT // 3, EXTENDED_SERVER_SLOT_COUNT),
                now,
            )
        elif draw < 0.22:
            self.silent_until = now + self.random.uniform(10, 60)
        elif draw < 0.25 and not self.alternate_endpoint:
            self.set_address(self.random.choice(self.workload.addresses))


class ExtendedViewer(ExtendedClient, Viewer):
    def __init__(self, workload, peer_id, now):
        super().__init__(workload, peer_id, now)
        ((self.schema_version, self.capabilities),) = self.random.choices(
            list(VIEWER_KIND_WEIGHTS), VIEWER_KIND_WEIGHTS.values()
        )
        if self.capabilities & HINTS_CAPABILITY:
            self.max_interval_seconds = math.inf
        self.set_address(workload.draw_address())
        self.draw_connectivity()
        self.key_fingerprint = self.random.randbytes(32).hex()
        self.is_corrupt = self.random.random() < 0.05
        self.allows_copies = self.slot_count > 0 and self.random.random() < 0.3
        self.allows_dormancy = self.random.random() < 0.6
        self.copy_shard_id = None
        if self.slot_count and self.random.random() < 0.08:
            for title_id in self.random.sample(
                range(FIRST_UNPUBLISHED_TITLE_ID, FIRST_UNPUBLISHED_TITLE_ID + 200), 30
            ):
                self.set_holding(
                    title_id,
                    sorted(self.random.sample(range(3000), 2 * self.random.randint(1, 32))),
                )
        others = [
            client
            for client in workload.clients.values()
            if isinstance(client, ExtendedViewer) and client is not self
        ]
        if others and self.random.random() < 0.12:
            neighbour = self.random.choice(others)
            self.set_address(neighbour.address)
            self.port = neighbour.port if self.random.random() < 0.4 else self.port
            self.start_title(neighbour.title_id, now)
            self.first_cached_piece = self.position = max(
                0, neighbour.position - self.random.randint(1, 6)
            )

    def draw_connectivity(self):
        self.reachability = self.random.choices(
            [None, *REACHABILITIES], self.workload.reachability_weights
        )[0]
        self.local_endpoint = ["192.168.1.2", self.port] if self.random.random() < 0.7 else None
        self.is_http = self.random.random() < 0.05
        self.relay_slot_count = (
            self.random.choice((0, 1, 1, 2)) if self.capabilities & RELAYS_CAPABILITY else 0
        )

    def handle_hint(self, hint, now):
        """Returns whether the hint names the latest exchange with its shard."""
        link = self.links.get(hint["shard_id"])
        is_current = bool(
            link
            and not self.has_departed
            and (hint["incarnation"], hint["sequence"]) == (self.incarnation, link.latest_sequence)
        )
        if is_current:
            link.due_at = now
        return is_current

    def update_state(self, now):
        if len(self.links) > 4:
            self.links = {
                shard_id: link
                for shard_id, link in self.links.items()
                if shard_id == self.demand_shard_id
                or link.reserved_slots != NO_SLOTS
                or self.random.random() < 0.7
            }
        super().update_state(now)
        if self.has_departed:
            return
        draw = self.random.random()
        if draw < 0.006:
            self.set_address(self.workload.draw_address())
            self.draw_connectivity()
        elif draw < 0.012:
            self.draw_connectivity()
        elif draw < 0.03:
            self.first_cached_piece = self.position = self.random.randrange(TITLE_PIECE_COUNT - 10)
        elif draw < 0.031:
            self.silent_until = now + self.random.uniform(120, 290)
        elif draw < 0.1 and self.slot_count and len(self.links) > 1:
            first, second = self.random.sample(list(self.links.values()), 2)
            for link in self.links.values():
                link.target_budget = link.target_cells = 0
            first.target_budget, first.target_cells = (
                self.slot_count - 1,
                self.workload.draw_cells(),
            )
            second.target_cells = ~first.target_cells & UINT64_MASK
        elif draw < 0.2 and self.allows_copies:
            self.copy_shard_id = self.get_link(
                self.random.choice(list(self.workload.routes)), now
            ).shard_id

    def build_demand(self, link, now):
        purpose, demand = super().build_demand(link, now)
        if (
            demand
            and purpose == "HEARTBEAT"
            and self.capabilities & HINTS_CAPABILITY
            and now - self.listed_at >= EARLY_REFRESH_SECONDS
        ):
            purpose = "REFRESH"
        if demand and demand["cadence"] and self.peer_id % 4:
            # Relays for skipped pieces need a steady position.
            demand["cadence"].update(start_ms=4000, max_lead_seconds=600)
        order = not demand and link.shard_id == self.copy_shard_id and link.copy_order
        # The history lacks the sources of the background's titles.
        if order and order["title_id"] >= self.workload.title_ids[0]:
            demand = {
                "title_id": order["title_id"],
                "first_piece": order["start_piece"],
                "piece_count": 1,
                "slot_count": 1,
                "min_map_version": self.map_version,
                "is_urgent": False,
                "is_fallback": True,
                "cadence": self.draw_cadence(),
            }
        return purpose, demand

    def build_extra_fields(self, link, purpose, demand, now):
        fields = {
            "failures": link.failures[:8],
            "piece_count": 2 if demand else 0,
            "delivered_kibibytes": [self.random.choice((0, 2000)) for _ in link.lease_deadlines],
        }
        if self.reachability:
            fields["connectivity"] = {
                "reachability": self.reachability,
                "mapping_cookie": link.mapping_cookie,
                "local_endpoint": self.local_endpoint,
                "key_fingerprint": self.key_fingerprint,
                "is_rendezvous_requested": self.random.random() < 0.05,
            }
            if self.schema_version:
                fields["connectivity"]["relay_slot_count"] = self.relay_slot_count
        if link.shard_id != self.demand_shard_id:
            if link.shard_id == self.copy_shard_id:
                fields["is_copier"] = True
                if demand:
                    fields["access_pass"] = issue_access_pass(
                        self.workload.active_key, self.peer_id, demand["title_id"]
                    )
            elif self.allows_dormancy:
                fields["wake_shard_id"] = self.demand_shard_id
        elif self.random.random() < 0.01:
            fields["access_pass"] = self.draw_invalid_pass()
        return fields

    def draw_invalid_pass(self):
        key = self.workload.active_key
        return self.random.choice(
            (
                None,
                issue_access_pass(key, self.peer_id + 1, self.title_id),
                issue_access_pass(key, self.peer_id, FIRST_UNPUBLISHED_TITLE_ID),
                issue_access_pass(key, self.peer_id, self.title_id, expiry=1_000_000_000),
                issue_access_pass(key, self.peer_id, self.title_id)[:-32] + "0" * 32,
                issue_access_pass(key, self.peer_id, self.title_id, content_tag=OTHER_CONTENT_TAG),
            )
        )

    def move_demand(self, shard_id, is_fallback, now):
        super().move_demand(shard_id, is_fallback, now)
        self.links[shard_id].is_dormant = False

    def handle_acknowledgement(self, link, exchange, acknowledgement, now):
        super().handle_acknowledgement(link, exchange, acknowledgement, now)
        if offer := exchange["offer"]:
            link.is_dormant = "wake_shard_id" in exchange and acknowledgement["demand_weight"] == 0
            if (
                link.is_dormant
                and link.reserved_slots == NO_SLOTS
                and offer["is_complete"]
                and not link.lease_deadlines
            ):
                link.due_at = now + self.random.uniform(30, DORMANT_RETURN_SECONDS)

    def handle_answer(self, link, reply, now):
        super().handle_answer(link, reply, now)
        if self.has_departed:
            return
        advice = reply.get("cache_advice", {})
        if (woken := self.links.get(advice.get("wake_shard_id"))) and woken.is_dormant:
            for other in self.links.values():
                other.target_budget, other.target_cells = (
                    self.slot_count if other is woken else 0
                ), 0
            woken.is_dormant, woken.due_at = False, now
        if move := advice.get("title_move"):
            if move["shard_id"] in self.workload.routes:
                self.get_link(move["shard_id"], now)
        link.copy_order = advice.get("copy_order") or (
            link.copy_order if self.random.random() < 0.85 else None
        )
        for assignment in reply.get("list", {}).get("assignments", ()):
            source = self.workload.clients.get(assignment["source_id"])
            is_corrupt = getattr(source, "is_corrupt", False)
            if is_corrupt or self.random.random() < 0.02:
                link.failures.append(
                    [
                        assignment["source_id"],
                        "CORRUPT" if is_corrupt else self.random.choice(FAILURE_KINDS),
                    ]
                )
                link.lease_deadlines.pop(assignment["lease_id"], None)
            if relay := assignment.get("relay"):
                self.record_relay_lease(link, assignment["lease_id"], relay)
        if (
            reply.get("refusal", {}).get("reason") == "TITLE_WITHDRAWN"
            and self.random.random() < 0.3
        ):
            self.start_title(self.workload.draw_title_id(), now)

    def record_relay_lease(self, link, source_lease_id, relay):
        """The viewer holds and releases the two leases of a relayed assignment together."""
        if self.random.random() < 0.03:
            link.failures.append([relay["relay_id"], "SUSPECTED"])
            link.lease_deadlines.pop(source_lease_id, None)
        if source_lease_id in link.lease_deadlines:
            link.lease_deadlines[relay["lease_id"]] = link.lease_deadlines[source_lease_id]
        else:
            link.lease_deadlines.pop(relay["lease_id"], None)


class ExtendedWorkload(Workload):
    server_count = 0
    # The weights of no connectivity, and of each of REACHABILITIES.
    reachability_weights = (1, 1, 4, 5, 2, 1)

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.socket.bind(("", 0))
        self.history.record_event("origin", port=self.socket.getsockname()[1])
        self.credential_lists = {}
        self.http_executor, self.http_replies = ThreadPoolExecutor(24), queue.SimpleQueue()
        self.idle_connections = {}
        for index in range(4):
            ExtendedServer(
                self,
                FIRST_SERVER_ID + 100 + index,
                EXTENDED_SERVER_SLOT_COUNT,
                self.title_ids,
                read_clock(),
            )

    def draw_address(self):
        return (
            f"2001:db8::{self.random.randint(1, 200):x}"
            if self.random.random() < 0.15
            else self.random.choice(self.addresses)
        )

    def draw_cells(self):
        run = ((1 << self.random.randint(16, 48)) - 1) << self.random.randrange(CELLS_PER_FRAME)
        return (run | run >> CELLS_PER_FRAME) & UINT64_MASK

    def send_datagram(self, client, exchange, targets, now):
        credentials = self.credential_lists.setdefault(client.peer_id, [])
        if client.credential not in credentials:
            credentials.insert(0, client.credential)
        if not getattr(client.links[exchange["shard_id"]], "is_pending_http", False):
            super().send_datagram(client, exchange, targets, now)
            return
        self.history.record_event(
            "send",
            now,
            peer_id=client.peer_id,
            shard_id=exchange["shard_id"],
            sequence=exchange["sequence"],
            is_audit=exchange["purpose"] == "AUDIT",
        )
        self.http_executor.submit(
            self.post_exchange,
            client.credential,
            exchange,
            self.random.choice(self.testbed.trackers).exchange_url,
            now,
        )

    def post_exchange(self, credential, exchange, url, queued_at):
        """Queues (peer_id, shard_id, status, body, arrived_at). The status is 0 if the connection
        fails.
        """
        if read_clock() - queued_at > 0.5:
            return
        idle_connections = self.idle_connections.setdefault(url, [])
        try:
            connection = idle_connections.pop()
        except IndexError:
            connection = open_connection(url, 3)
        try:
            status, body = send_http_exchange(connection, credential, exchange)
            content = body.decode()
            idle_connections.append(connection)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            status, content = 0, repr(error)
        self.http_replies.put(
            (credential.peer_id, exchange["shard_id"], status, content, read_clock())
        )

    def open_datagram(self, datagram):
        *credentials, last_credential = self.credential_lists[read_recipient_id(datagram)]
        for credential in credentials:
            try:
                return credential.open_message(datagram)
            except Exception:
                continue
        return last_credential.open_message(datagram)

    def receive_datagrams(self):
        while not self.http_replies.empty():
            peer_id, shard_id, status, content, arrived_at = self.http_replies.get()
            if status == 200:
                self.deliver_reply(
                    peer_id, decode_json_reply(json.loads(content)), arrived_at, None
                )
            else:
                self.history.record_event(
                    "http_error",
                    peer_id=peer_id,
                    shard_id=shard_id,
                    status=status,
                    text=content[:200],
                )
        while True:
            try:
                datagram, control_messages, _, _ = self.socket.recvmsg(2048, 64)
            except BlockingIOError:
                return
            seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
            arrived_at = read_clock() - max(0, time.time() - seconds - nanoseconds / 1e9)
            kind, message = self.open_datagram(datagram)
            if kind == "reply":
                self.deliver_reply(read_recipient_id(datagram), message, arrived_at, len(datagram))
            else:
                self.deliver_notice(read_recipient_id(datagram), kind, message, arrived_at)

    def deliver_notice(self, peer_id, kind, message, arrived_at):
        client = self.clients.get(peer_id)
        is_obeyed = (
            kind == "hint"
            and isinstance(client, ExtendedViewer)
            and client.handle_hint(message, read_clock())
        )
        self.history.record_event(
            kind, peer_id=peer_id, message=message, arrived_at=arrived_at, is_obeyed=is_obeyed
        )

    def deliver_reply(self, peer_id, reply, arrived_at, datagram_length):
        now = read_clock()
        if route := reply.get("route"):
            if route["shard_count"] > len(self.routes):
                for shard_id in range(len(self.routes), route["shard_count"]):
                    self.routes[shard_id] = (0, self.list_tracker_endpoints(shard_id))
                self.shard_orders = {
                    title_id: rank_shards(title_id, len(self.routes)) for title_id in self.title_ids
                }
            if route["routing_version"] >= self.routes[route["shard_id"]][0]:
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
            arrived_at=arrived_at,
            peer_id=peer_id,
            is_accepted=is_accepted,
            reply=reply,
            datagram_length=datagram_length,
        )
        if is_accepted:
            client.handle_reply(reply, now)

    def rank_shards(self, title_id):
        return self.shard_orders.get(title_id) or self.shard_orders[self.title_ids[0]]

    def update_population(self, now):
        viewers = [
            client
            for client in self.clients.values()
            if isinstance(client, Viewer) and not client.has_departed
        ]
        departure_share, self.departure_share = self.departure_share, 0
        for viewer in self.random.sample(viewers, int(len(viewers) * departure_share)):
            viewer.depart_silently(now)
        for _ in range(min(2, self.viewer_count - len(viewers))):
            ExtendedViewer(self, next(self.viewer_ids), now)
        self.clients = {
            peer_id: client for peer_id, client in self.clients.items() if now < client.removal_at
        }
