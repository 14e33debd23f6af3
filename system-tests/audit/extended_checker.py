"""Checks a history of extended_clients.py. extended_audit.py lists the added checks."""

import collections
import math

from protocol.client import FIRST_VIEWER_ID, LEASE_SECONDS
from protocol.credentials import Credential
from protocol.encoding import encode_holdings
from protocol.grants import CELLS_PER_FRAME, decode_access_pass, decode_ticket, is_ticket_authentic
from protocol.messages import (
    HINTS_CAPABILITY,
    REACHABILITIES,
    RELAYS_CAPABILITY,
    TITLE_MOVES_CAPABILITY,
    TITLES_PER_SCOPE,
    ZERO_STAMP,
)
from checker import (
    RETENTION_SECONDS,
    SERVER_END_PIECE,
    Checker,
    is_range_covered,
    is_refused_for_lack_of_source,
)
from extended_clients import OTHER_CONTENT_TAG, expand_slots
from testbed import SHARD_COUNT

CHARGED_SECONDS = 33.5
LEVER_DELAY_SECONDS = 10
WITHDRAWAL_DELAY_SECONDS = 60
CANDIDATE_SECONDS = 20
MAX_RELAYED_ASSIGNMENT_COUNT = 2
VIEWER_END_TITLE_ID, SOURCE_END_TITLE_ID = -1, -2
INTERVAL_JITTER_MS = 250
# The checks of a source that also apply to a relay.
RELAY_CHECKS = ("incomplete_update", "stale_echo", "ticket_key", "lease_limit", "lever")
LENGTH_CREDENTIAL = Credential((1, bytes(32)), 0, False, "192.0.2.1")


def is_ipv6(address):
    return ":" in address


def get_connectivity(request):
    return request["exchange"].get("connectivity") or {}


def has_capability(request, capability):
    return bool(request["exchange"].get("capabilities", 0) & capability)


def get_max_interval_ms(request, acknowledgement):
    """The limits of docs/protocol.md: Reply and Hints, without the jitter."""
    exchange = request["exchange"]
    source_class = get_source_class(request)
    can_upload = source_class == "OPEN" or (
        source_class != "SERVERS_ONLY" and not is_tcp_only(request)
    )
    offer = exchange["offer"] if can_upload else None
    if not has_capability(request, HINTS_CAPABILITY) or request.get("is_http"):
        return 13_000 if not offer else 4_500 if exchange["demand"] else 9_000
    if not offer:
        return 21_000
    if exchange.get("wake_shard_id") is not None:
        return 13_000 if acknowledgement["lease_count"] else 10_000
    return 20_000 if offer["load_percent"] and not acknowledgement["lease_count"] else 10_000


def describe_viewer_kind(request):
    if request["exchange"].get("schema_version") == 0:
        return "schema version 0"
    return "hints" if has_capability(request, HINTS_CAPABILITY) else "polling"


def is_tcp_only(request):
    return request.get("is_http") or get_connectivity(request).get("reachability") in (
        None,
        "UDP_BLOCKED",
    )


def get_source_class(request):
    reported = get_connectivity(request).get("reachability")
    if reported in (None, "OPEN"):
        return "OPEN"
    return "UDP_BLOCKED" if request.get("is_http") and reported != "UNKNOWN" else reported


def is_behind_same_router(viewer_request, source_request):
    return viewer_request["address"] == source_request["address"] and all(
        get_connectivity(request).get("local_endpoint") and not is_tcp_only(request)
        for request in (viewer_request, source_request)
    )


def can_connect(viewer_request, source_request):
    """The table of docs/architecture.md: Reachability. An unclassified end is not known to fail."""
    viewer_class = (
        "UDP_BLOCKED"
        if is_tcp_only(viewer_request)
        else get_connectivity(viewer_request)["reachability"]
    )
    allowed_viewer_classes = {
        "INDEPENDENT_MAPPING": ("UNKNOWN", "OPEN", "INDEPENDENT_MAPPING"),
        "DEPENDENT_MAPPING": ("UNKNOWN", "OPEN"),
        "UDP_BLOCKED": (),
    }
    return viewer_class in allowed_viewer_classes.get(
        get_source_class(source_request), REACHABILITIES
    ) or is_behind_same_router(viewer_request, source_request)


def list_cells(window):
    return [(window[0] + offset) % CELLS_PER_FRAME for offset in range(window[1])]


def has_valid_pass(request):
    exchange = request["exchange"]
    fields = exchange.get("access_pass") and decode_access_pass(exchange["access_pass"])
    return bool(
        fields
        and fields["viewer_id"] == request["peer_id"]
        and fields["title_id"] == exchange["demand"]["title_id"]
        and fields["expiry"] > 1_000_000_000
        and fields["mac"] != "0" * 32
        and not fields["mac"].startswith(OTHER_CONTENT_TAG.hex())
    )


class ExtendedChecker(Checker):
    def __init__(self):
        super().__init__()
        self.origin_port = None
        self.requests = collections.defaultdict(list)
        self.stored_states = collections.defaultdict(lambda: {0: [{}]})
        self.issued_leases = collections.defaultdict(dict)
        self.issued_by_session = collections.defaultdict(dict)
        self.first_lease_times = {}
        self.term_start_times = {}
        self.last_http_failure_times = collections.defaultdict(lambda: -math.inf)
        self.accusers = collections.defaultdict(dict)
        self.levers = {}
        self.server_ids = []
        self.deferred_checks = collections.deque()
        self.grant_times = collections.defaultdict(list)
        self.has_background = False
        self.relayed_paths = {}
        self.relay_lease_terms = {}

    def handle_background(self, event):
        """A relay forwards any title, so the lab's viewers and the audit's relay for each other."""
        self.has_background = True

    def handle_origin(self, event):
        self.origin_port = event["port"]

    def handle_client(self, event):
        super().handle_client(event)
        if event["is_server"] and not event["is_probe"]:
            self.server_ids.append(event["peer_id"])

    def handle_http_error(self, event):
        self.counts[f"HTTPS status {event['status']}"] += 1
        self.last_http_failure_times[event["shard_id"]] = event["time"]
        if event["status"] not in (0, 503, 504):
            self.report_violation(
                "https_status", event, f"status {event['status']}: {event['text']}"
            )

    def handle_rendezvous_notice(self, event):
        self.counts["rendezvous notices"] += 1

    def handle_hint(self, event):
        hint = event["message"]
        request = self.exchanges.get((event["peer_id"], hint["incarnation"], hint["sequence"]))
        self.counts["hints"] += 1
        self.counts["hints obeyed"] += event["is_obeyed"]
        if (
            not request
            or request["exchange"]["shard_id"] != hint["shard_id"]
            or not has_capability(request, HINTS_CAPABILITY)
        ):
            self.report_violation(
                "hint", event, f"peer {event['peer_id']} sent no exchange that allows {hint}"
            )

    def handle_relay_notice(self, event):
        """The notice can arrive before the list that has its lease, so the check is deferred."""
        notice = event["message"]
        ticket = decode_ticket(notice["ticket"])
        self.counts["relay notices"] += 1

        def check_notice():
            path = self.relayed_paths.get((notice["viewer_id"], notice["lease_id"]))
            if not path:
                return  # Its list was lost with a leader or an HTTPS connection.
            self.counts["relay notices checked"] += 1
            source_id, relay, shard_id = path
            if (
                source_id != event["peer_id"]
                or (ticket["lease_id"], ticket["title_id"])
                != (relay["lease_id"], SOURCE_END_TITLE_ID)
                or not any(
                    is_ticket_authentic(bytes.fromhex(each["ticket_key"]), notice)
                    and notice["relay_endpoint"][0] == each["address"]
                    for each in reversed(self.requests[relay["relay_id"], shard_id])
                )
            ):
                self.report_violation(
                    "relay_notice", event, f"{notice} contradicts source {source_id} or {relay}"
                )

        self.deferred_checks.append((event["time"] + 4, check_notice))

    def handle_lever(self, event):
        """The state is `changing` from before a request until it has succeeded, and then `on` or
        `off`.
        """
        self.levers[event["lever"], event["target"]] = event
        self.counts[f"levers set: {event['lever']}"] += event["state"] == "on"

    def is_lever_on(self, lever, target, request, delay_seconds=LEVER_DELAY_SECONDS):
        event = self.levers.get((lever, target))
        return bool(
            event and event["state"] == "on" and request["time"] > event["time"] + delay_seconds
        )

    def is_lever_off(self, lever, target, request):
        event = self.levers.get((lever, target))
        return not event or (
            event["state"] == "off" and request["time"] > event["time"] + WITHDRAWAL_DELAY_SECONDS
        )

    def handle_groups(self, event):
        self.group_names = event["group_names"]

    def get_isp_name(self, address):
        return self.group_names.get(address, "").split(":")[0]

    def handle_exchange(self, event):
        client = self.clients[event["peer_id"]]
        event.setdefault("address", client["endpoint"][0])
        event.setdefault("ticket_key", client["ticket_key"])
        event["acknowledgements"] = []
        super().handle_exchange(event)
        exchange = event["exchange"]
        offer = exchange["offer"]
        self.counts["exchanges over HTTPS"] += bool(event.get("is_http"))
        if exchange["purpose"] != "AUDIT":
            self.requests[event["peer_id"], exchange["shard_id"]].append(event)
        if offer:
            self.counts["offers with budget_cells"] += bool(offer.get("budget_cells"))
            self.counts["offers with an incomplete update"] += not offer.get("is_complete", True)
            states = self.stored_states[
                event["peer_id"], exchange["incarnation"], exchange["shard_id"]
            ]
            bases = (
                [
                    state
                    for sequence, candidates in states.items()
                    if offer["base_sequence"] <= sequence < offer["sequence"]
                    for state in candidates
                ]
                if offer["base_sequence"]
                else [{}]
            )
            for base in bases:
                merged = {
                    scope: bounds
                    for scope, bounds in {**base, **dict(offer["holdings"])}.items()
                    if bounds
                }
                if merged not in states.setdefault(offer["sequence"], []):
                    states[offer["sequence"]].append(merged)

    def list_candidate_requests(self, source_id, event, request):
        """Returns the source's exchanges that can have been its latest at the leader that decided
        `event`.
        """
        term = event["reply"]["acknowledgement"]["stamp"][0]
        candidates = []
        for candidate in reversed(self.requests[source_id, event["reply"]["shard_id"]]):
            if candidate["time"] < request["time"] - CANDIDATE_SECONDS - 3:
                break
            candidates.append(candidate)
            if any(
                time < request["time"] and acknowledgement["stamp"][0] == term
                for time, acknowledgement in candidate["acknowledgements"]
            ):
                break
        return candidates

    def handle_reply(self, event):
        while self.deferred_checks and self.deferred_checks[0][0] < event["time"]:
            self.deferred_checks.popleft()[1]()
        reply = event["reply"]
        request = self.exchanges[event["peer_id"], reply["incarnation"], reply["sequence"]]
        self.check_reply_form(event, request)
        self.check_access(event, request)
        if acknowledgement := reply.get("acknowledgement"):
            self.term_start_times.setdefault(
                (reply["shard_id"], acknowledgement["stamp"][0]), event["time"]
            )
            if request["exchange"]["purpose"] != "AUDIT":
                self.check_interval(event, request)
                self.check_incarnation(event, request)
                request["acknowledgements"].append((event["time"], acknowledgement))
                self.record_accusations(event, request)
                self.record_releases(event, request)
                self.check_lease_leak(event, request)
                self.check_free_server(event, request)
        super().handle_reply(event)

    def check_explicit_answer(self, event, request):
        if event["reply"].get("refusal", {}).get("reason") == "NOT_GRANTED" and not has_valid_pass(
            request
        ):
            self.counts["refusals NOT_GRANTED"] += 1
        else:
            super().check_explicit_answer(event, request)

    def check_reply_form(self, event, request):
        reply, length = event["reply"], event["datagram_length"]
        reason = reply.get("refusal", {}).get("reason")
        if (
            length
            and length > 3 * 124
            and length > min(1400, 3 * len(LENGTH_CREDENTIAL.seal_exchange(request["exchange"])))
        ):
            self.report_violation("datagram_length", event, f"a reply has {length} bytes")
        # Servers learn of added shards about 1 s before those have a route.
        if (
            reason in ("NOT_LEADER", "WRONG_SHARD")
            and "route" not in reply
            and reply["shard_id"] < SHARD_COUNT
        ):
            self.report_violation(
                "route", event, f"{reason} from shard {reply['shard_id']} has no route"
            )
        if (
            reason not in (None, "WRONG_SHARD", "ECHO_REQUIRED")
            and not reply["refusal"]["retry_after_ms"]
        ):
            self.report_violation("retry_time", event, f"{reason} has no retry time")
        if reason == "WRONG_SHARD" and request["exchange"]["demand"]["is_fallback"]:
            self.report_violation("fallback", event, "a demand with is_fallback was redirected")
        if reason == "RATE_LIMITED" and not self.clients[event["peer_id"]]["is_probe"]:
            self.report_violation(
                "rate_limit", event, f"peer {event['peer_id']} is below the rate limit"
            )
        if reply["pace_ms"] and self.clients[event["peer_id"]]["is_server"]:
            self.report_violation("paced_server", event, f"pace_ms is {reply['pace_ms']}")
        advice = reply.get("cache_advice", {})
        self.counts["wake requests"] += advice.get("wake_shard_id") is not None
        self.counts["copy orders"] += bool(advice.get("copy_order"))
        if advice.get("title_move"):
            self.counts["title moves"] += 1
            if not has_capability(request, TITLE_MOVES_CAPABILITY):
                self.report_violation("title_move", event, f"peer {event['peer_id']} got {advice}")

    def check_interval(self, event, request):
        interval_ms = event["reply"]["acknowledgement"]["interval_ms"]
        self.counts["intervals of 6 s or more for sources"] += bool(
            request["exchange"]["offer"] and interval_ms >= 6_000
        )
        self.counts["intervals above 14 s"] += interval_ms > 14_000
        acknowledgement = event["reply"]["acknowledgement"]
        limit_ms = get_max_interval_ms(request, acknowledgement) + INTERVAL_JITTER_MS
        if interval_ms > limit_ms:
            self.report_violation(
                "interval",
                event,
                f"peer {event['peer_id']} got interval_ms {interval_ms}, expected at most "
                f"{limit_ms}",
            )

    def check_access(self, event, request):
        exchange, reason = request["exchange"], event["reply"].get("refusal", {}).get("reason")
        is_forwarding_failure = request.get("is_http") and reason in ("NOT_LEADER", "NO_QUORUM")
        if is_forwarding_failure:
            return
        if (
            exchange["demand"]
            and not has_valid_pass(request)
            and reason not in ("NOT_GRANTED", "TITLE_WITHDRAWN")
        ):
            self.report_violation(
                "grant", event, f"a demand without a valid pass got {event['reply']}"
            )
        fields = exchange.get("access_pass") and decode_access_pass(exchange["access_pass"])
        title_id = fields and fields["title_id"]
        if fields and fields["mac"].startswith((OTHER_CONTENT_TAG.hex(), "0" * 32)):
            # It names other content than the title with that id, whether or not that is withdrawn.
            # The first bytes of a forged MAC read as a content tag.
            self.counts["passes for other content"] += 1
            if reason not in ("NOT_GRANTED", "TITLE_WITHDRAWN"):
                self.report_violation(
                    "grant", event, f"a pass for other content got {event['reply']}"
                )
        elif self.is_lever_on("withdrawn-titles", title_id, request, WITHDRAWAL_DELAY_SECONDS):
            self.counts["exchanges 60 s after a withdrawal"] += 1
            if reason != "TITLE_WITHDRAWN":
                self.report_violation(
                    "withdrawal", event, f"withdrawn title {title_id} got {event['reply']}"
                )
        if reason == "TITLE_WITHDRAWN" and self.is_lever_off("withdrawn-titles", title_id, request):
            self.report_violation("undo", event, f"title {title_id} is not withdrawn")

    def check_incarnation(self, event, request):
        """A source with stored holdings is known to every leader, so its next incarnation needs an
        echo.
        """
        exchange = request["exchange"]
        if tuple(exchange["echo"]) != ZERO_STAMP or event["time"] - request["time"] > 3:
            return
        requests = self.requests[event["peer_id"], exchange["shard_id"]]
        if any(
            other["exchange"]["incarnation"] == exchange["incarnation"]
            and any(other["exchange"]["echo"])
            for other in requests
        ):
            return
        if any(
            other["exchange"]["incarnation"] != exchange["incarnation"]
            and request["time"] - other["time"] < RETENTION_SECONDS
            and any(
                time < request["time"] and acknowledgement["holdings_sequence"]
                for time, acknowledgement in other["acknowledgements"]
            )
            for other in requests
        ):
            self.report_violation(
                "incarnation", event, f"peer {event['peer_id']} was acknowledged without an echo"
            )

    def record_accusations(self, event, request):
        """Counts only accusers whose lease is certainly still charged, which excludes the known
        late reports.
        """
        exchange = request["exchange"]
        leases = self.issued_by_session[
            event["peer_id"], exchange["incarnation"], exchange["shard_id"]
        ]
        for source_id, kind in exchange.get("failures", ()):
            if (
                kind == "CORRUPT"
                and not self.clients[source_id]["is_server"]
                and any(
                    lease["source_id"] == source_id
                    and lease["sequence"] < exchange["sequence"]
                    and event["time"] < lease["requested_at"] + LEASE_SECONDS
                    for lease in leases.values()
                )
            ):
                accusers = self.accusers[source_id, exchange["shard_id"]]
                self.counts["peers with two accusers"] += (
                    len(accusers) == 1 and event["peer_id"] not in accusers
                )
                accusers.setdefault(
                    event["peer_id"], (event["time"], event["reply"]["acknowledgement"]["stamp"][0])
                )

    def record_releases(self, event, request):
        exchange = request["exchange"]
        leases = self.issued_by_session[
            event["peer_id"], exchange["incarnation"], exchange["shard_id"]
        ]
        for lease_id in [
            key
            for key, lease in leases.items()
            if lease["sequence"] < exchange["sequence"] and key not in exchange["lease_ids"]
        ]:
            lease = leases.pop(lease_id)
            lease["charged_until"] = min(lease["charged_until"], event["time"])

    def list_charged_leases(self, source_id, shard_id, start_time, end_time):
        """Returns every lease in any reply that can have been charged at some time between
        start_time and end_time.
        """
        leases = self.issued_leases[source_id, shard_id]
        for lease_id in [
            key for key, lease in leases.items() if lease["charged_until"] < start_time - 100
        ]:
            del leases[lease_id]
        return [
            lease
            for lease in leases.values()
            if lease["charged_until"] >= start_time and lease["granted_after"] <= end_time
        ]

    def is_history_complete(self, event):
        """Returns whether the clients have seen every grant that the leader of `event` can still be
        charging.
        """
        shard_id = event["reply"]["shard_id"]
        term_start_time = self.term_start_times[
            shard_id, event["reply"]["acknowledgement"]["stamp"][0]
        ]
        times = self.answer_times["acknowledgement"][shard_id][-600:]
        has_gap = any(
            later - earlier > 1.5 and later > event["time"] - CHARGED_SECONDS
            for earlier, later in zip(times, times[1:])
        )
        return (
            not has_gap
            and event["time"] - max(term_start_time, self.last_http_failure_times[shard_id])
            > CHARGED_SECONDS + 3
        )

    def check_lease_leak(self, event, request):
        lease_count = event["reply"]["acknowledgement"]["lease_count"]

        def check_count():
            if self.is_history_complete(event):
                self.counts["lease counts checked for leaks"] += 1
                limit = len(
                    self.list_charged_leases(
                        event["peer_id"], event["reply"]["shard_id"], request["time"], event["time"]
                    )
                )
                if lease_count > limit:
                    self.report_violation(
                        "lease_leak",
                        event,
                        f"source {event['peer_id']} is charged {lease_count} leases in shard "
                        f"{event['reply']['shard_id']}, expected at most {limit}",
                    )

        may_have_unseen_leases = self.has_background and has_capability(request, RELAYS_CAPABILITY)
        if (
            lease_count
            and not self.clients[event["peer_id"]]["is_probe"]
            and not may_have_unseen_leases
        ):
            self.deferred_checks.append((event["time"] + 4, check_count))

    def check_free_server(self, event, request):
        """NO_SOURCE is wrong if the leader has confirmed a server's budget that exceeds all leases
        on it.
        """
        if (
            not is_refused_for_lack_of_source(request["exchange"], event["reply"])
            or event["time"] - request["time"] > 3
        ):
            return
        shard_id, term = event["reply"]["shard_id"], event["reply"]["acknowledgement"]["stamp"][0]
        scope, remainder = divmod(request["exchange"]["demand"]["title_id"], TITLES_PER_SCOPE)
        budgets = {}
        for server_id in self.server_ids:
            candidates = self.list_candidate_requests(server_id, event, request)
            if len(candidates) != 1 or event["time"] - candidates[0]["time"] > 3:
                continue
            (candidate,) = candidates
            exchange, offer = candidate["exchange"], candidate["exchange"]["offer"]
            if (
                candidate["acknowledgements"]
                and offer["is_complete"]
                and all(
                    each["is_echo_fresh"]
                    and each["stamp"][0] == term == exchange["echo"][0]
                    and each["stamp"][1] - exchange["echo"][1] < 10_000
                    and each["holdings_sequence"] == offer["sequence"]
                    for _, each in candidate["acknowledgements"]
                )
                and (
                    offer["alternate_endpoint"]
                    or is_ipv6(candidate["address"]) == is_ipv6(request["address"])
                )
                and self.is_lever_off("excluded-sources", server_id, request)
                and self.is_lever_off(
                    "drained-groups", self.group_names.get(candidate["address"]), request
                )
                and all(
                    is_range_covered(state.get(scope, ()), remainder, remainder + 1)
                    for state in self.stored_states[server_id, exchange["incarnation"], shard_id][
                        offer["sequence"]
                    ]
                )
            ):
                budgets[server_id] = offer["budget"]

        def check_budgets():
            if self.is_history_complete(event):
                self.counts["NO_SOURCE refusals checked against server budgets"] += 1
                for server_id, budget in budgets.items():
                    lease_count = len(
                        self.list_charged_leases(
                            server_id, shard_id, request["time"], event["time"]
                        )
                    )
                    if lease_count < budget:
                        self.report_violation(
                            "free_server",
                            event,
                            f"peer {event['peer_id']} got no source from shard {shard_id}; server "
                            f"{server_id} has budget {budget} and at most {lease_count} leases",
                        )

        if budgets:
            self.deferred_checks.append((event["time"] + 4, check_budgets))

    def check_durability(self, event, request):
        """An audit returns one page, and a sequence may have several contents if incomplete updates
        were lost.
        """
        reply, exchange = event["reply"], request["exchange"]
        if exchange["purpose"] == "AUDIT":
            session = (event["peer_id"], reply["incarnation"], reply["shard_id"])
            sequence, page = (
                reply["acknowledgement"]["holdings_sequence"],
                reply["acknowledgement"]["stored_holdings"],
            )
            for state in self.stored_states[session].get(sequence, ()):
                expected = []
                for holding in sorted(
                    [scope, bounds]
                    for scope, bounds in state.items()
                    if scope >= exchange.get("audit_first_scope", 0)
                ):
                    if len(encode_holdings([*expected, holding])) - 2 > 640:
                        break
                    expected.append(holding)
                self.registrations[session].holdings_by_sequence[sequence] = dict(expected)
                if expected == page:
                    break
        super().check_durability(event, request)

    def check_coverage(self, event, request, source_id, incarnation, first_piece, end_piece):
        title_id = request["exchange"]["demand"]["title_id"]
        if self.clients[source_id]["is_server"]:
            scope, start = divmod(title_id, TITLES_PER_SCOPE)
            end = start + 1 if end_piece == SERVER_END_PIECE else math.inf
        else:
            scope, start, end = title_id, first_piece, end_piece
        for candidate in self.list_candidate_requests(source_id, event, request):
            exchange = candidate["exchange"]
            if (
                exchange["offer"]
                and incarnation in (None, exchange["incarnation"])
                and any(
                    is_range_covered(state.get(scope, ()), start, end)
                    for state in self.stored_states[
                        source_id, exchange["incarnation"], exchange["shard_id"]
                    ].get(exchange["offer"]["sequence"], ())
                )
            ):
                return
        self.report_violation(
            "unreported_pieces",
            event,
            f"source {source_id} had not reported title {title_id} pieces [{first_piece}, "
            f"{end_piece}) to shard {event['reply']['shard_id']}",
        )

    def check_assignment(self, event, request, assignment):
        source_id, demand = assignment["source_id"], request["exchange"]["demand"]
        source, ticket = self.clients.get(source_id), decode_ticket(assignment["ticket"])
        first_piece = demand["first_piece"] + assignment["skipped_piece_count"]
        min_piece_count = 1 if assignment["skipped_piece_count"] else max(1, demand["piece_count"])
        if (
            source is None
            or source_id == event["peer_id"]
            or assignment["is_server"] != source["is_server"]
            or ticket["subject"] != self.get_expected_subject(request)
            or ticket["title_id"] != demand["title_id"]
            or ticket["expiry_ms"]
            > (event["time"] + LEASE_SECONDS) * 1000 + source["clock_offset_ms"] + 5
            or assignment["end_piece"] < first_piece + min_piece_count
        ):
            self.report_violation(
                "wrong_list", event, f"{assignment} contradicts source {source} or demand {demand}"
            )
            return
        is_renewal = (
            self.first_lease_times.setdefault(assignment["lease_id"], event["time"]) < event["time"]
        )
        for name, is_counted in (
            ("assignments", True),
            ("assignments to peers", not source["is_server"]),
            (f"assignments for viewers with {describe_viewer_kind(request)}", True),
            ("assignments to copiers", request["exchange"].get("is_copier", False)),
            ("assignments over IPv6", is_ipv6(assignment["endpoint"][0])),
            ("assignments with a local endpoint", bool(assignment["local_endpoint"])),
            (f"assignments with path {assignment['path_kind']}", True),
        ):
            self.counts[name] += is_counted
        self.lease_tickets[event["peer_id"], assignment["lease_id"]] = (
            source_id,
            ticket["source_incarnation"],
        )
        self.record_lease(event, request, assignment)
        self.check_silence(event, source_id)
        self.check_window(event, demand, source, assignment)
        self.check_coverage(
            event,
            request,
            source_id,
            ticket["source_incarnation"],
            first_piece,
            assignment["end_piece"],
        )
        if event["is_accepted"]:
            self.check_slots(event, request, assignment)
        self.check_ban(event, request, source_id)
        conditions = self.list_source_conditions(event, request, assignment, ticket, is_renewal)
        self.check_conditions(event, request, assignment, conditions)
        if "relay" in assignment:
            self.check_relay(event, request, assignment, is_renewal)

    def check_relay(self, event, request, assignment, is_renewal):
        """The relay's lease counts against its slots like any other."""
        relay_id, shard_id = assignment["relay"]["relay_id"], event["reply"]["shard_id"]
        lease = {**assignment, **assignment["relay"], "source_id": relay_id}
        relay, ticket = self.clients.get(relay_id), decode_ticket(lease["ticket"])
        relayed_count = sum("relay" in each for each in event["reply"]["list"]["assignments"])
        if relay is None and self.has_background and relay_id < FIRST_VIEWER_ID:
            self.counts["assignments relayed by the background"] += 1
            return
        self.counts["relayed assignments"] += 1
        if (
            relay is None
            or relay["is_server"]
            or assignment["is_server"]
            or relay_id in (event["peer_id"], assignment["source_id"])
            or not has_capability(request, RELAYS_CAPABILITY)
            or relayed_count > MAX_RELAYED_ASSIGNMENT_COUNT
            or ticket["title_id"] != VIEWER_END_TITLE_ID
            or ticket["expiry_ms"]
            > (event["time"] + LEASE_SECONDS) * 1000 + relay["clock_offset_ms"] + 5
            or lease["cell_count"] < assignment["cell_count"]
        ):
            self.report_violation("wrong_relay", event, f"{assignment} contradicts relay {relay}")
            return
        term = event["reply"]["acknowledgement"]["stamp"][0]
        self.counts["relayed assignments renewed by a later leader"] += (
            self.relay_lease_terms.setdefault(lease["lease_id"], term) != term
        )
        self.relayed_paths[event["peer_id"], assignment["lease_id"]] = (
            assignment["source_id"],
            assignment["relay"],
            shard_id,
        )
        self.record_lease(event, request, lease)
        self.check_silence(event, relay_id, "relay_silence")
        if event["is_accepted"]:
            self.check_slots(event, request, lease, "relay_slots")
        self.check_ban(event, request, relay_id)

        def is_open_relay(candidate):
            connectivity = get_connectivity(candidate)
            return (
                connectivity.get("reachability") == "OPEN"
                and connectivity.get("relay_slot_count")
                and lease["endpoint"]
                == [candidate["address"], (candidate["exchange"]["offer"] or {}).get("port")]
            )

        conditions = [
            (f"relay_{check}", is_satisfied)
            for check, is_satisfied in self.list_source_conditions(
                event, request, lease, ticket, is_renewal
            )
            if check in RELAY_CHECKS
        ]
        self.check_conditions(
            event, request, lease, [*conditions, ("relay_endpoint", is_open_relay)]
        )

    def check_conditions(self, event, request, assignment, conditions):
        shard_id = event["reply"]["shard_id"]
        candidates = self.list_candidate_requests(assignment["source_id"], event, request)
        for check, is_satisfied in conditions:
            satisfying = list(filter(is_satisfied, candidates))
            if not satisfying:
                self.report_violation(
                    check,
                    event,
                    f"peer {event['peer_id']} sequence {request['exchange']['sequence']} got "
                    f"{assignment} from shard {shard_id}",
                )
            candidates = satisfying or candidates

    def record_lease(self, event, request, assignment):
        exchange = request["exchange"]
        lease = self.issued_leases[assignment["source_id"], exchange["shard_id"]].setdefault(
            assignment["lease_id"],
            {
                "source_id": assignment["source_id"],
                "sequence": exchange["sequence"],
                "granted_after": request["time"],
            },
        )
        lease.update(
            charged_until=event["time"] + CHARGED_SECONDS,
            requested_at=request["time"],
            listed_at=event["time"],
            window=(assignment["first_cell"], assignment["cell_count"]),
        )
        self.issued_by_session[event["peer_id"], exchange["incarnation"], exchange["shard_id"]][
            assignment["lease_id"]
        ] = lease

    def check_ban(self, event, request, source_id):
        terms = [
            term
            for time, term in self.accusers.get(
                (source_id, event["reply"]["shard_id"]), {}
            ).values()
            if time < request["time"]
        ]
        if len(terms) >= 2:
            self.report_violation(
                "ban_across_terms" if len(set(terms)) == len(terms) else "ban",
                event,
                f"source {source_id} is listed after accusations in terms {terms}",
            )

    def list_source_conditions(self, event, request, assignment, ticket, is_renewal):
        """Returns (check, predicate) pairs. One of the source's candidate exchanges must satisfy
        all predicates.
        """
        source_id, is_server, shard_id = (
            assignment["source_id"],
            assignment["is_server"],
            event["reply"]["shard_id"],
        )
        term, time_ms, _ = event["reply"]["acknowledgement"]["stamp"]
        cells = list_cells((assignment["first_cell"], assignment["cell_count"]))

        is_relayed = "relay" in assignment

        def is_complete(candidate):
            exchange = candidate["exchange"]
            return (
                exchange["offer"]
                and exchange["offer"].get("is_complete", True)
                and exchange["incarnation"] == ticket["source_incarnation"]
            )

        def is_echo_fresh(candidate):
            echo = candidate["exchange"]["echo"]
            verdicts = [
                each["is_echo_fresh"]
                for _, each in candidate["acknowledgements"]
                if each["stamp"][0] == term
            ]
            return (
                echo[0]
                and (echo[0] != term or time_ms - echo[1] <= 15_000)
                and (not verdicts or any(verdicts))
            )

        def has_ticket_key(candidate):
            return is_ticket_authentic(bytes.fromhex(candidate["ticket_key"]), assignment)

        def has_endpoint(candidate):
            offer = candidate["exchange"]["offer"] or {}
            port = offer.get("port") if assignment["path_kind"] == "TCP" else self.origin_port
            return (
                (
                    is_relayed
                    or assignment["endpoint"]
                    in ([candidate["address"], port], offer.get("alternate_endpoint"))
                )
                and is_ipv6(assignment["endpoint"][0]) == is_ipv6(request["address"])
                and assignment["key_fingerprint"]
                == get_connectivity(candidate).get("key_fingerprint")
                and (not assignment["local_endpoint"] or candidate["address"] == request["address"])
            )

        def is_within_lease_limit(candidate):
            """Counts the usable leases that were issued after the source's offer had been
            acknowledged.
            """
            offer = candidate["exchange"]["offer"] or {}
            limits = expand_slots(offer.get("lease_limit", 0), offer.get("lease_limit_cells", 0))
            acknowledged_at = min(
                (time for time, _ in candidate["acknowledgements"]), default=math.inf
            )
            windows = [
                window
                for (_, lease_id), (expiry, lease_shard_id, window) in self.source_leases[
                    source_id
                ].items()
                if lease_shard_id == shard_id
                and lease_id != assignment["lease_id"]
                and expiry - LEASE_SECONDS > acknowledged_at
            ]
            if len(windows) < offer.get("lease_limit", 0) or not event["is_accepted"]:
                windows = []
            counts = collections.Counter(cell for window in windows for cell in list_cells(window))
            return all(counts[cell] < limits[cell] for cell in cells)

        def is_allowed_by_policy(candidate):
            if self.is_lever_on("excluded-sources", source_id, request):
                return False
            if is_server:
                return not self.is_lever_on(
                    "drained-groups", self.group_names.get(candidate["address"]), request
                )
            return not any(
                self.is_lever_on("server-only-isps", self.get_isp_name(each["address"]), request)
                for each in (request, candidate)
            )

        def can_pair(candidate):
            if is_relayed:
                return has_capability(candidate, RELAYS_CAPABILITY)
            return is_server or can_connect(request, candidate)

        def is_allowed_by_traversal(candidate):
            return not self.is_lever_on("traversal", None, request) or get_source_class(
                candidate
            ) in ("OPEN", "UNKNOWN")

        def is_allowed_for_copier(candidate):
            return not request["exchange"].get("is_copier") or (
                not is_server
                and self.get_isp_name(candidate["address"]) == self.get_isp_name(request["address"])
            )

        return (
            ("incomplete_update", is_complete),
            ("stale_echo", is_echo_fresh),
            ("ticket_key", has_ticket_key),
            ("endpoint", has_endpoint),
            ("lease_limit", is_within_lease_limit),
            ("lever", is_allowed_by_policy),
            ("relay_source" if is_relayed else "pair_renewed" if is_renewal else "pair", can_pair),
            (
                "traversal_same_router" if assignment["local_endpoint"] else "traversal",
                is_allowed_by_traversal,
            ),
            ("copier_source", is_allowed_for_copier),
        )
