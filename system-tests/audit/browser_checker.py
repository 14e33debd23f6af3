"""Checks the history of browser_audit.py.

The servers are real, so their messages are not in it: only their slots are checked. Further checks:

- `wrong_bytes`: the player got a segment that differs from the published one.
- `long_wait`: a running page waited longer than playback_checker.py allows for a segment.
- `excess_uploads`: a page ran more uploads than it has slots.
- `map_version_stored`: a page asked with a lower `min_map_version` than its peer id did before.
- `shared_peer_id`: a peer id sent exchanges from two incarnations in turn.
- `page_error`: an exception was not caught, or the player failed.
"""

import collections

from protocol.grants import decode_ticket, is_ticket_authentic
from browser_clients import SLOT_COUNT
from checker import Checker
from history import read_events
from playback_checker import MAX_WAIT_MS


class BrowserChecker(Checker):
    def __init__(self):
        super().__init__()
        self.ticket_keys = collections.defaultdict(list)
        self.segment_digests = {}
        self.wait_start_times = {}
        self.frozen_tabs = set()
        self.min_map_versions = collections.Counter()
        self.sessions_by_tab = collections.defaultdict(set)

    def check_file(self, history_file):
        return self.check_events(read_events(history_file))

    def handle_server(self, event):
        self.handle_client({**event, "is_server": True, "is_probe": False})

    def handle_credential(self, event):
        self.ticket_keys[event["peer_id"]].append(bytes.fromhex(event["ticket_key"]))
        if event["peer_id"] not in self.clients:
            self.handle_client({**event, "is_server": False, "is_probe": False})

    def handle_segment(self, event):
        self.segment_digests[event["name"]] = event["digest"]

    def handle_exchange(self, event):
        super().handle_exchange(event)
        peer_id, exchange = event["peer_id"], event["exchange"]
        if exchange["purpose"] == "AUDIT":
            return
        self.sessions_by_tab[event["tab"]].add(
            (peer_id, exchange["incarnation"], exchange["shard_id"])
        )
        if exchange["incarnation"] != self.incarnations[peer_id][-1]:
            self.report_violation("shared_peer_id", event, f"{event['tab']} has peer id {peer_id}")
        if demand := exchange["demand"]:
            if demand["min_map_version"] < self.min_map_versions[peer_id]:
                detail = f"{event['tab']}: {demand}, expected {self.min_map_versions[peer_id]}"
                self.report_violation("map_version_stored", event, detail)
            self.min_map_versions[peer_id] = demand["min_map_version"]

    def release_leases(self, tab):
        for session in self.sessions_by_tab.pop(tab, ()):
            for lease_id, source_id in self.viewer_leases.pop(session, {}).items():
                self.source_leases[source_id].pop((session[0], lease_id), None)

    def handle_action(self, event):
        """The record of a closing page's last datagram can be lost."""
        tab, action = event["tab"], event["action"]
        self.counts[f"actions {action}"] += 1
        if action in ("close", "load"):
            self.release_leases(tab)
        if action != "evict":
            self.finish_wait(event, tab)
        if action == "freeze":
            self.frozen_tabs.add(tab)
        elif action == "resume":
            self.frozen_tabs.remove(tab)
        elif action == "load":
            self.wait_start_times[tab] = event["time"]

    def handle_load_start(self, event):
        """A repeated request continues the wait."""
        if event["tab"] not in self.frozen_tabs:
            self.wait_start_times.setdefault(event["tab"], event["time"])

    def finish_wait(self, event, tab):
        wait_s = event["time"] - self.wait_start_times.pop(tab, event["time"])
        self.maxima["wait for a segment, s"] = max(self.maxima["wait for a segment, s"], wait_s)
        if wait_s * 1000 > MAX_WAIT_MS:
            self.report_violation("long_wait", event, f"{tab} waited {wait_s:.1f} s")

    def handle_end(self, event):
        for tab in list(self.wait_start_times):
            self.finish_wait(event, tab)

    def handle_load(self, event):
        self.counts["segments checked"] += 1
        self.finish_wait(event, event["tab"])
        if event["digest"] != self.segment_digests[event["url"].rpartition("/")[2]]:
            self.report_violation("wrong_bytes", event, f"{event['tab']} got other {event['url']}")

    def handle_transfer(self, event):
        self.counts[f"{event['outcome']} transfers from a {event['source']}"] += 1

    def handle_upload(self, event):
        if event["concurrentCount"] > SLOT_COUNT:
            self.report_violation("excess_uploads", event, str(event))

    def handle_page_error(self, event):
        self.report_violation("page_error", event, f"{event['tab']}: {event['message']}")

    def check_silence(self, event, source_id, check="silence"):
        if not self.clients[source_id]["is_server"]:
            super().check_silence(event, source_id, check)

    def check_coverage(self, event, request, source_id, *arguments):
        if not self.clients[source_id]["is_server"]:
            super().check_coverage(event, request, source_id, *arguments)

    def check_assignment(self, event, request, assignment):
        source_id, demand = assignment["source_id"], request["exchange"]["demand"]
        ticket = decode_ticket(assignment["ticket"])
        self.counts["assignments"] += 1
        self.counts["assignments to peers"] += not assignment["is_server"]
        is_authentic = assignment["is_server"] or any(
            is_ticket_authentic(key, assignment) for key in self.ticket_keys[source_id]
        )
        if not is_authentic or source_id == event["peer_id"] or source_id not in self.clients:
            self.report_violation("wrong_list", event, f"{assignment} for {event['peer_id']}")
            return
        incarnation = ticket["source_incarnation"]
        self.lease_tickets[event["peer_id"], ticket["lease_id"]] = (source_id, incarnation)
        self.check_silence(event, source_id)
        first_piece = demand["first_piece"] + assignment["skipped_piece_count"]
        self.check_coverage(
            event, request, source_id, incarnation, first_piece, assignment["end_piece"]
        )
        session = (event["peer_id"], event["reply"]["incarnation"], event["reply"]["shard_id"])
        if event["is_accepted"] and session in self.sessions_by_tab[request["tab"]]:
            self.check_slots(event, request, assignment)


def lower_field(select_part, name, period=3):
    """Returns a mutation that sets a field to 0 in one of `period` events."""

    def mutate_event(event, index):
        if index % period == 0 and (part := select_part(event)) and name in part:
            part[name] = 0

    return mutate_event


def remove_loads(event, index):
    if event["kind"] == "load" and event["tab"] == "tab0":
        event["kind"] = "removed"


def remove_sends(event, index):
    if event["kind"] == "send":
        event["kind"] = "removed"


# By the check that each must trigger.
MUTATIONS = {
    "wrong_bytes": lower_field(lambda event: event["kind"] == "load" and event, "digest"),
    "slots": lower_field(lambda event: event["kind"] == "credential" and event, "slot_count", 1),
    "map_version_viewer": lower_field(
        lambda event: event.get("reply", {}).get("list"), "map_version"
    ),
    "map_version_stored": lower_field(
        lambda event: event.get("exchange", {}).get("demand"), "min_map_version"
    ),
    "durability_sequence": lower_field(
        lambda event: event.get("reply", {}).get("acknowledgement"), "holdings_sequence"
    ),
    "silence": remove_sends,
    "long_wait": remove_loads,
}


def find_missed_mutations(history_file, violation_counts):
    """Returns the checks that their mutation of the history does not trigger."""
    missed_checks = []
    for check, mutate_event in MUTATIONS.items():
        events = list(read_events(history_file))
        for index, event in enumerate(events):
            mutate_event(event, index)
        details = BrowserChecker().check_events(events).violations[check]
        if len(details) <= violation_counts.get(check, 0):
            missed_checks.append(check)
    return missed_checks
