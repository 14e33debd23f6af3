"""Checks a history against the promises. It reads no tracker state, only what clients sent and
received.
"""

import bisect
import collections
import itertools
import math

from protocol.client import LEASE_SECONDS
from protocol.grants import (
    CELLS_PER_FRAME,
    compute_ticket_subject,
    decode_access_pass,
    decode_ticket,
    is_ticket_authentic,
)
from admin_writes import AdminWriteModel
from protocol.messages import CADENCE_EXTRA_ASSIGNMENT_COUNT, MAX_ASSIGNMENT_COUNT, TITLES_PER_SCOPE

SLOT_REDUCTION_SECONDS = 47
SILENCE_SECONDS = 20
RETENTION_SECONDS = 300
MAX_TOLERATED_GAP_SECONDS = 10
MIN_EXPLICIT_REFUSAL_SHARE = 0.99
SERVER_END_PIECE = 1 << 20
LIST_PURPOSES = ("JOIN", "REFRESH", "REPAIR")


class MaximumOverTime:
    """The running maximum of a value, which can be queried for any earlier time."""

    def __init__(self):
        self.times, self.values = [-math.inf], [0]

    def add_value(self, event_time, value):
        if value > self.values[-1]:
            self.times.append(event_time)
            self.values.append(value)

    def get_maximum_before(self, event_time):
        return self.values[bisect.bisect_left(self.times, event_time) - 1]


class Registration:
    """What one incarnation of a source has reported to one shard."""

    def __init__(self):
        self.holdings_by_sequence = {0: {}}
        self.acknowledged_sequence = MaximumOverTime()
        self.last_acknowledged_send_time = -math.inf
        self.first_acknowledged_at = math.inf


def is_refused_for_lack_of_source(exchange: dict, reply: dict) -> bool:
    """DEFERRED replaces NO_SOURCE while a server is unheard. Only a refresh has another cause."""
    reason = reply.get("refusal", {}).get("reason")
    return reason == "NO_SOURCE" or (
        reason == "DEFERRED"
        and exchange["purpose"] in ("JOIN", "REPAIR")
        and "acknowledgement" in reply
    )


def is_range_covered(bounds, start, end):
    return any(
        bounds[index] <= start and end <= bounds[index + 1] for index in range(0, len(bounds), 2)
    )


def get_assignment_limit(demand):
    if demand.get("cadence"):
        return min(MAX_ASSIGNMENT_COUNT, demand["slot_count"] + CADENCE_EXTRA_ASSIGNMENT_COUNT)
    return demand["slot_count"]


def count_concurrent_leases(windows):
    """Returns the most windows that contain one cell. A window is (first_cell, cell_count), and may
    wrap around.
    """
    deltas = [0] * (2 * CELLS_PER_FRAME)
    for first_cell, cell_count in windows:
        start = first_cell % CELLS_PER_FRAME
        deltas[start] += 1
        deltas[start + min(cell_count, CELLS_PER_FRAME)] -= 1
    counts = list(itertools.accumulate(deltas))
    return max(map(sum, zip(counts, counts[CELLS_PER_FRAME:])))


class Checker:
    def __init__(self):
        self.violations = collections.defaultdict(list)
        self.counts = collections.Counter()
        self.maxima = collections.Counter()
        self.clients = {}
        self.exchanges = {}
        self.slot_changes = collections.defaultdict(list)
        self.incarnations = collections.defaultdict(list)
        self.registrations = collections.defaultdict(Registration)
        self.message_times = collections.defaultdict(lambda: [-math.inf])
        self.viewer_map_versions = collections.defaultdict(MaximumOverTime)
        self.shard_map_versions = collections.defaultdict(MaximumOverTime)
        self.published_map_versions = MaximumOverTime()
        self.source_leases = collections.defaultdict(dict)
        self.viewer_leases = collections.defaultdict(dict)
        self.lease_tickets = {}
        self.content_tags = {}
        self.admin_write_model = AdminWriteModel()
        self.probe_server_acknowledgements = {}
        self.answer_times = {
            "acknowledgement": collections.defaultdict(list),
            "list": collections.defaultdict(list),
        }
        self.terms = set()
        self.faults = []
        self.fault_rows = []
        self.end_time = 0

    def report_violation(self, check, event, detail):
        self.violations[check].append(f"at {event['time']:.3f} s: {detail}")

    def check_events(self, events):
        for event in events:
            self.end_time = max(self.end_time, event["time"])
            handler = getattr(self, f"handle_{event['kind']}", None)
            if handler:
                handler(event)
        self.check_availability()
        self.counts["leader terms"] = len(self.terms)
        return self

    def handle_client(self, event):
        self.clients[event["peer_id"]] = event
        self.counts["clients"] += 1
        self.handle_slot_count(event)

    def handle_title(self, event):
        self.content_tags[event["title_id"]] = event["content_tag"]

    def handle_admin_write(self, event):
        self.counts[f"admin writes, status {event['status']}"] += 1
        for detail in self.admin_write_model.check_write(event):
            self.report_violation("admin_write", event, detail)

    def handle_admin_read(self, event):
        self.counts["admin reads checked"] += 1
        for detail in self.admin_write_model.check_read(event):
            self.report_violation("admin_write", event, detail)

    def get_expected_subject(self, request):
        """Returns the subject of the tickets that answer `request`."""
        exchange = request["exchange"]
        content_tag = self.content_tags.get(exchange["demand"]["title_id"])
        access_pass = exchange.get("access_pass") and decode_access_pass(exchange["access_pass"])
        if content_tag and access_pass and access_pass["mac"].startswith(content_tag):
            self.counts["tickets for content passes"] += 1
            return compute_ticket_subject(bytes.fromhex(content_tag))
        return request["peer_id"]

    def handle_slot_count(self, event):
        self.slot_changes[event["peer_id"]].append((event["time"], event["slot_count"]))

    def handle_client_lag(self, event):
        self.maxima["client lag, s"] = max(self.maxima["client lag, s"], event["seconds"])

    def handle_send(self, event):
        if not event["is_audit"]:
            self.message_times[event["peer_id"], event["shard_id"]].append(event["time"])

    def handle_exchange(self, event):
        peer_id, exchange = event["peer_id"], event["exchange"]
        session = (peer_id, exchange["incarnation"], exchange["shard_id"])
        self.counts["exchanges"] += 1
        self.exchanges[peer_id, exchange["incarnation"], exchange["sequence"]] = event
        if exchange["incarnation"] not in self.incarnations[peer_id]:
            self.incarnations[peer_id].append(exchange["incarnation"])
        if exchange["purpose"] == "AUDIT":
            return
        held_leases = self.viewer_leases[session]
        for lease_id in held_leases.keys() - set(exchange["lease_ids"]):
            self.source_leases[held_leases.pop(lease_id)].pop((peer_id, lease_id), None)
        offer = exchange["offer"]
        if offer:
            states = self.registrations[session].holdings_by_sequence
            merged = {**states.get(offer["base_sequence"], {}), **dict(offer["holdings"])}
            states[offer["sequence"]] = {
                scope: bounds for scope, bounds in merged.items() if bounds
            }

    def handle_reply(self, event):
        reply = event["reply"]
        request = self.exchanges[event["peer_id"], reply["incarnation"], reply["sequence"]]
        self.counts["replies"] += 1
        self.counts["replies with a pace"] += reply["pace_ms"] > 0
        self.maxima["client lag, s"] = max(
            self.maxima["client lag, s"], event["time"] - event["arrived_at"]
        )
        self.check_explicit_answer(event, request)
        if "acknowledgement" in reply:
            self.terms.add((reply["shard_id"], reply["acknowledgement"]["stamp"][0]))
            self.check_durability(event, request)
            self.check_extensions(event, request)
            self.check_no_source_refusal(event, request)
        if "list" in reply:
            self.counts["lists"] += 1
            self.check_map_version(event, request)
            self.check_list(event, request)
        if self.clients[event["peer_id"]]["is_probe"] and request["exchange"]["demand"]:
            for part, times in self.answer_times.items():
                if part in reply:
                    times[reply["shard_id"]].append(event["arrived_at"])

    def check_explicit_answer(self, event, request):
        reply = event["reply"]
        refusal = reply.get("refusal")
        if refusal:
            self.counts[f"refusals {refusal['reason']}"] += 1
            if refusal["reason"] in ("INVALID", "NOT_GRANTED"):
                self.report_violation(
                    "explicit_refusal", event, f"{refusal['reason']} for {request['exchange']}"
                )
        elif "acknowledgement" not in reply or (
            request["exchange"]["purpose"] in LIST_PURPOSES and "list" not in reply
        ):
            self.report_violation(
                "explicit_refusal",
                event,
                f"peer {event['peer_id']} got neither a list nor a refusal",
            )

    def check_durability(self, event, request):
        reply, exchange = event["reply"], request["exchange"]
        is_audit = exchange["purpose"] == "AUDIT"
        if (
            not (is_audit or exchange["offer"])
            or reply["incarnation"] != self.incarnations[event["peer_id"]][-1]
        ):
            return
        session = (event["peer_id"], reply["incarnation"], reply["shard_id"])
        registration = self.registrations[session]
        stored_sequence = reply["acknowledgement"]["holdings_sequence"]
        expected_sequence = registration.acknowledged_sequence.get_maximum_before(request["time"])
        silence = event["time"] - registration.last_acknowledged_send_time
        if expected_sequence and silence < RETENTION_SECONDS:
            self.counts["holdings sequences checked"] += 1
            if stored_sequence < expected_sequence:
                self.report_violation(
                    "durability_sequence",
                    event,
                    f"(peer, incarnation, shard) {session}: holdings_sequence {stored_sequence}, "
                    f"expected at least {expected_sequence}",
                )
            elif is_audit:
                self.counts["audits checked"] += 1
                self.counts["audits after 60 s of silence"] += silence > 60
                self.maxima["silence before an audit, s"] = max(
                    self.maxima["silence before an audit, s"], silence
                )
                stored = dict(reply["acknowledgement"]["stored_holdings"])
                expected = registration.holdings_by_sequence.get(stored_sequence)
                if stored != expected:
                    self.report_violation(
                        "durability_content",
                        event,
                        f"(peer, incarnation, shard) {session}: stored {stored} at "
                        f"holdings_sequence {stored_sequence}, expected {expected}",
                    )
        if not is_audit:
            registration.acknowledged_sequence.add_value(event["time"], stored_sequence)
            registration.last_acknowledged_send_time = max(
                registration.last_acknowledged_send_time, request["time"]
            )
            registration.first_acknowledged_at = min(
                registration.first_acknowledged_at, event["time"]
            )

    def check_map_version(self, event, request):
        version, shard_id = event["reply"]["list"]["map_version"], event["reply"]["shard_id"]
        for check, versions in (
            ("map_version_viewer", self.viewer_map_versions[event["peer_id"]]),
            ("map_version_shard", self.shard_map_versions[shard_id]),
        ):
            expected = versions.get_maximum_before(request["time"])
            if version < expected:
                self.report_violation(
                    check,
                    event,
                    f"peer {event['peer_id']} got map_version {version} from shard {shard_id}, "
                    f"expected at least {expected}",
                )
            if event["is_accepted"] or check == "map_version_shard":
                versions.add_value(event["time"], version)

    def handle_map_push(self, event):
        if event["version"] is None:
            self.counts["map pushes failed"] += 1
            return
        self.counts["map pushes acknowledged"] += 1
        previous = self.published_map_versions.get_maximum_before(event["started_at"])
        if event["version"] <= previous:
            self.report_violation(
                "map_version_push", event, f"a push got version {event['version']} after {previous}"
            )
        self.published_map_versions.add_value(event["time"], event["version"])

    def check_list(self, event, request):
        source_list, demand = event["reply"]["list"], request["exchange"]["demand"]
        assignments = source_list["assignments"]
        if not assignments:
            self.report_violation("empty_list", event, f"peer {event['peer_id']} got no assignment")
        if (
            not demand
            or len(assignments) > get_assignment_limit(demand)
            or (
                assignments and all(assignment["skipped_piece_count"] for assignment in assignments)
            )
            or len({assignment["lease_id"] for assignment in assignments}) < len(assignments)
            or (source_list["title_id"], source_list["first_piece"])
            != (demand["title_id"], demand["first_piece"])
        ):
            self.report_violation(
                "wrong_list", event, f"{source_list} does not match demand {demand}"
            )
            return
        for assignment in assignments:
            self.check_assignment(event, request, assignment)

    def check_assignment(self, event, request, assignment):
        source_id, demand = assignment["source_id"], request["exchange"]["demand"]
        source = self.clients.get(source_id)
        self.counts["assignments"] += 1
        if source is None or source_id == event["peer_id"]:
            self.report_violation(
                "wrong_list", event, f"source_id {source_id} is unknown, or is the viewer"
            )
            return
        self.counts["assignments to peers"] += not source["is_server"]
        ticket = decode_ticket(assignment["ticket"])
        lease_id, incarnation = ticket["lease_id"], ticket["source_incarnation"]
        first_piece = demand["first_piece"] + assignment["skipped_piece_count"]
        min_piece_count = 1 if assignment["skipped_piece_count"] else max(1, demand["piece_count"])
        latest_expiry_ms = (event["time"] + LEASE_SECONDS) * 1000 + source["clock_offset_ms"] + 5
        if (
            not is_ticket_authentic(bytes.fromhex(source["ticket_key"]), assignment)
            or ticket["subject"] != self.get_expected_subject(request)
            or ticket["title_id"] != demand["title_id"]
            or ticket["expiry_ms"] > latest_expiry_ms
            or assignment["endpoint"] != source["endpoint"]
            or assignment["is_server"] != source["is_server"]
            or assignment["end_piece"] < first_piece + min_piece_count
        ):
            self.report_violation(
                "wrong_list", event, f"{assignment} contradicts source {source} or demand {demand}"
            )
        self.lease_tickets[event["peer_id"], lease_id] = (source_id, incarnation)
        self.check_silence(event, source_id)
        self.check_window(event, demand, source, assignment)
        self.check_coverage(
            event, request, source_id, incarnation, first_piece, assignment["end_piece"]
        )
        if event["is_accepted"]:
            self.check_slots(event, request, assignment)

    def check_window(self, event, demand, source, assignment):
        """A window needs a cadence and a slot_kilobits_per_second above 0. A skipped_piece_count
        needs a cadence.
        """
        has_window, is_out_of_order = (
            assignment["cell_count"] != CELLS_PER_FRAME,
            assignment["skipped_piece_count"] > 0,
        )
        self.counts["assignments with a window"] += has_window
        self.counts["assignments with skipped pieces"] += is_out_of_order
        if (
            assignment["first_cell"] >= CELLS_PER_FRAME
            or not 1 <= assignment["cell_count"] <= CELLS_PER_FRAME
            or (has_window and not source["slot_kilobits_per_second"])
            or ((has_window or is_out_of_order) and not demand.get("cadence"))
        ):
            self.report_violation(
                "wrong_list",
                event,
                f"the window or skipped_piece_count of {assignment} is invalid for "
                f"slot_kilobits_per_second {source['slot_kilobits_per_second']} and demand "
                f"{demand}",
            )

    def check_extensions(self, event, request):
        for lease_id, end_piece in event["reply"]["acknowledgement"]["extensions"]:
            if (event["peer_id"], lease_id) not in self.lease_tickets:
                continue
            source_id, _ = self.lease_tickets[event["peer_id"], lease_id]
            self.counts["extensions"] += 1
            self.check_silence(event, source_id)
            first_piece = request["exchange"]["demand"]["first_piece"]
            if end_piece > first_piece:
                self.check_coverage(event, request, source_id, None, first_piece, end_piece)

    def check_silence(self, event, source_id, check="silence"):
        """Uses the kernel's arrival time, so that a reply that waits in the client's socket does
        not count.
        """
        times = self.message_times[source_id, event["reply"]["shard_id"]]
        silence = event["arrived_at"] - times[bisect.bisect_right(times, event["arrived_at"]) - 1]
        self.maxima["silence of a listed source, s"] = max(
            self.maxima["silence of a listed source, s"], silence
        )
        if silence > SILENCE_SECONDS:
            self.report_violation(
                check,
                event,
                f"source {source_id} was listed {silence:.1f} s after its last message",
            )

    def check_coverage(self, event, request, source_id, incarnation, first_piece, end_piece):
        """The range must be in holdings that were sent to the shard and not superseded before the
        request.

        `incarnation` is None for a range extension, which has no ticket.
        """
        shard_id, demand = event["reply"]["shard_id"], request["exchange"]["demand"]
        if self.clients[source_id]["is_server"]:
            scope, start = divmod(demand["title_id"], TITLES_PER_SCOPE)
            end = start + 1 if end_piece == SERVER_END_PIECE else math.inf
        else:
            scope, start, end = demand["title_id"], first_piece, end_piece
        for candidate in reversed(self.incarnations[source_id]):
            registration = self.registrations[source_id, candidate, shard_id]
            min_sequence = registration.acknowledged_sequence.get_maximum_before(request["time"])
            if incarnation in (None, candidate):
                for sequence in reversed(registration.holdings_by_sequence):
                    if sequence < min_sequence:
                        break
                    if is_range_covered(
                        registration.holdings_by_sequence[sequence].get(scope, ()), start, end
                    ):
                        return
            if registration.first_acknowledged_at < request["time"]:
                break
        self.report_violation(
            "unreported_pieces",
            event,
            f"source {source_id} had not reported title {demand['title_id']} pieces "
            f"[{first_piece}, {end_piece}) to shard {shard_id}",
        )

    def check_slots(self, event, request, assignment, check="slots"):
        """A lease is usable from its list's arrival until 30 s after the request, or until an
        exchange omits it.

        It counts in each cell of the latest window that the viewer accepted.
        """
        source_id, lease_id = assignment["source_id"], assignment["lease_id"]
        now, reply, leases = event["time"], event["reply"], self.source_leases[source_id]
        for key in [key for key, (expiry, _, _) in leases.items() if expiry <= now]:
            del leases[key]
        leases[event["peer_id"], lease_id] = (
            request["time"] + LEASE_SECONDS,
            reply["shard_id"],
            (assignment["first_cell"], assignment["cell_count"]),
        )
        self.viewer_leases[event["peer_id"], reply["incarnation"], reply["shard_id"]][
            lease_id
        ] = source_id
        slot_limit = 0
        for change_time, slot_count in reversed(self.slot_changes[source_id]):
            slot_limit = max(slot_limit, slot_count)
            if change_time <= now - SLOT_REDUCTION_SECONDS:
                break
        if self.clients[source_id]["is_probe"] and len(leases) <= slot_limit:
            return
        lease_count = count_concurrent_leases(window for _, _, window in leases.values())
        self.counts["slot checks"] += 1
        if check != "slots":
            self.counts[f"{check} checks with the source full"] += lease_count == slot_limit
        self.counts["slot checks with the source full"] += lease_count == slot_limit
        self.counts["slot checks with a server full"] += (
            lease_count == slot_limit and self.clients[source_id]["is_server"]
        )
        self.counts["slot checks with leases in several shards"] += (
            len({shard for _, shard, _ in leases.values()}) > 1
        )
        self.counts["slot checks with a shared slot"] += len(leases) > lease_count
        if lease_count > slot_limit:
            self.report_violation(
                check,
                event,
                f"source {source_id} has {lease_count} usable leases in one cell and {slot_limit} "
                f"slots: {dict(list(leases.items())[:6])}",
            )

    def check_no_source_refusal(self, event, request):
        """A probe must get a list from a leader that confirmed spare slots of the probe server
        within 2 s.
        """
        client, reply, exchange = (
            self.clients[event["peer_id"]],
            event["reply"],
            request["exchange"],
        )
        acknowledgement = reply["acknowledgement"]
        if not client["is_probe"]:
            return
        if client["is_server"]:
            has_spare_slots = (
                acknowledgement["is_echo_fresh"]
                and exchange["offer"]["budget"] > acknowledgement["lease_count"] + 5
            )
            self.probe_server_acknowledgements[event["peer_id"], reply["shard_id"]] = (
                acknowledgement["stamp"] if has_spare_slots else None
            )
            return
        stamps = [
            stamp
            for (_, shard_id), stamp in self.probe_server_acknowledgements.items()
            if shard_id == reply["shard_id"]
        ]
        term, time_ms, _ = acknowledgement["stamp"]
        if len(stamps) > 1 and all(
            stamp and stamp[0] == term and 0 < time_ms - stamp[1] < 2000 for stamp in stamps
        ):
            self.counts["requests with a known free server"] += 1
            if is_refused_for_lack_of_source(exchange, reply):
                self.report_violation(
                    "live_source", event, f"shard {reply['shard_id']} sent {reply['refusal']}"
                )

    def handle_storm(self, event):
        counts = event["counts"]
        unanswered_count = counts["unanswered"] - counts["client_drops"]
        unserved_count = counts["sent"] - counts.get("list", 0)
        self.counts["storm joins"] += counts["sent"]
        if counts.get("malformed"):
            self.report_violation(
                "empty_list",
                event,
                f"{counts['malformed']} storm replies had no list and no refusal",
            )
        if unanswered_count > (1 - MIN_EXPLICIT_REFUSAL_SHARE) * unserved_count:
            self.report_violation(
                "overload_silence",
                event,
                f"at {event['rate']} joins/s, {unanswered_count} of {unserved_count} unserved "
                "requests got no reply",
            )

    def handle_fault(self, event):
        self.faults.append(event)
        if not event["is_ready"] or event["exited_ids"]:
            self.report_violation(
                "recovery",
                event,
                f"after {event['name']}: is_ready {event['is_ready']} {event['ready_seconds']:.0f} "
                f"s after the repair; exited trackers {event['exited_ids']}",
            )

    def find_longest_gaps(self, part, fault):
        """Returns, for each shard, the longest time without `part` among the gaps that begin during
        `fault`.
        """
        # A later fault that takes the quorum answers for the rest of a gap.
        outage_time = min(
            (
                later["started_at"]
                for later in self.faults
                if later["started_at"] > fault["started_at"] and not later["is_tolerated"]
            ),
            default=self.end_time,
        )
        cutoff_time = outage_time if fault["is_tolerated"] else self.end_time
        gaps = []
        for times in self.answer_times[part].values():
            first_index = max(0, bisect.bisect_left(times, fault["started_at"]) - 1)
            end_index = bisect.bisect_left(times, fault["time"] - 0.5) + 1
            window = [*times, self.end_time][first_index:end_index]
            window = [min(time, cutoff_time) for time in window]
            gaps.append(
                max((later - earlier for earlier, later in zip(window, window[1:])), default=0)
            )
        return gaps

    def check_availability(self):
        for fault in self.faults:
            gaps = self.find_longest_gaps("acknowledgement", fault)
            list_gap = max(self.find_longest_gaps("list", fault), default=0)
            self.fault_rows.append(
                f"{fault['started_at']:7.0f} {fault['name']:38} "
                f"{fault['repaired_at'] - fault['started_at']:8.1f} {max(gaps, default=0):8.1f} "
                f"{list_gap:8.1f} {sum(gap > MAX_TOLERATED_GAP_SECONDS for gap in gaps):11} "
                f"{fault['ready_seconds']:8.1f} {fault['steal_share']:9.0%}"
            )
            if fault["is_tolerated"] and list_gap > MAX_TOLERATED_GAP_SECONDS:
                self.report_violation(
                    "availability",
                    fault,
                    f"a shard issued no list for {list_gap:.1f} s during {fault['name']}",
                )

    def format_report(self):
        lines = [
            f"{'start_s':>7} {'fault':38} {'length_s':>8} {'ack_gap':>8} {'list_gap':>8} "
            f"{'shards_down':>11} {'ready_s':>8} {'cpu_steal':>9}"
        ]
        lines += self.fault_rows
        lines += [f"{name}: {count}" for name, count in sorted(self.counts.items())]
        lines += [f"longest {name}: {value:.1f}" for name, value in sorted(self.maxima.items())]
        for check, details in sorted(self.violations.items()):
            lines.append(f"VIOLATION {check}: {len(details)}")
            lines += [f"    {detail}" for detail in details[:3]]
        return "\n".join(lines)
