"""Checks the events of drivers/ViewerHost.java that playback_audit.py has recorded."""

import collections
import re

DEADLINE_MS = 4000
# The lab's limit for promise 5: 10 s past the deadline, beside a reachable server with a free slot.
MAX_WAIT_MS = DEADLINE_MS + 10_000
WITHDRAWAL_DELAY_SECONDS = 60


class PlaybackChecker:
    """Each find_* method yields the events that violate one promise."""

    def __init__(self, events, viewers, peer_slot_count, withdrawal_started_at):
        self.events, self.viewers = events, viewers
        self.peer_slot_count, self.withdrawal_started_at = peer_slot_count, withdrawal_started_at

    def select_events(self, *kinds):
        """Excludes the peers' events."""
        return [
            each for each in self.events if each["kind"] in kinds and each["viewer"] in self.viewers
        ]

    def count_peer_pieces(self):
        transfers = self.select_events("transfer")
        return sum(each["outcome"] == "VERIFIED" and not each["is_server"] for each in transfers)

    def find_wrong_bytes(self):
        return (each for each in self.select_events("read") if not each["is_equal"])

    def find_long_waits(self):
        yield from self.select_events("read_timeout")
        yield from (each for each in self.select_events("read") if each["wait_ms"] > MAX_WAIT_MS)

    def find_read_errors(self):
        for event in self.select_events("read_error", "command_error"):
            is_withdrawn = event["time"] >= self.withdrawal_started_at
            if not (is_withdrawn and "TitleWithdrawnException" in event["text"]):
                yield event

    def find_missed_withdrawals(self):
        stopped_viewers = {each["viewer"] for each in self.select_events("read_error")}
        return ({"viewer": viewer} for viewer in self.viewers if viewer not in stopped_viewers)

    def find_refetches_from_corrupter(self):
        """A rejected transfer proves corruption only if it began at offset 0."""
        offsets, corrupters = {}, collections.defaultdict(set)
        for event in self.select_events("transfer_start", "transfer", "accepted"):
            piece_key = event["viewer"], event["piece"]
            if event["kind"] == "accepted":
                corrupters.pop(piece_key, None)
            elif event["kind"] == "transfer_start":
                offsets[piece_key, event["endpoint"]] = event["offset"]
                if event["endpoint"] in corrupters[piece_key]:
                    yield event
            elif event["outcome"] == "REJECTED" and not offsets[piece_key, event["endpoint"]]:
                corrupters[piece_key].add(event["endpoint"])

    def find_excess_uploads(self):
        upload_counts = collections.Counter()
        for event in self.events:
            viewer = event["viewer"]
            if event["kind"] == "started":
                upload_counts[viewer] = 0
            elif event["kind"] == "upload_end":
                upload_counts[viewer] -= 1
            elif event["kind"] == "upload_start":
                upload_counts[viewer] += 1
                if upload_counts[viewer] > (0 if viewer in self.viewers else self.peer_slot_count):
                    yield event

    def find_empty_lists(self):
        replies = self.select_events("reply")
        return (each for each in replies if re.search(r"assignments=\[\]", each["text"]))

    def find_violations(self):
        violations = {
            "wrong_bytes": list(self.find_wrong_bytes()),
            "live_source": list(self.find_long_waits()),
            "read_error": list(self.find_read_errors()),
            "withdrawal": list(self.find_missed_withdrawals()),
            "refetch": list(self.find_refetches_from_corrupter()),
            "uploads": list(self.find_excess_uploads()),
            "empty_list": list(self.find_empty_lists()),
        }
        return {name: events for name, events in violations.items() if events}

    def format_report(self, faults, violations):
        """Lateness is reported, not judged: no guarantee bounds it during these faults."""
        lines = []
        whole_run = {"name": "all", "started_at": 0, "ended_at": self.withdrawal_started_at}
        for fault in [*faults, whole_run]:
            events = collections.defaultdict(list)
            for event in self.select_events("accepted", "read", "transfer"):
                if fault["started_at"] <= event["time"] < fault["ended_at"]:
                    events[event["kind"]].append(event)
            outcomes = collections.Counter(
                f"{each['outcome']} {'server' if each['is_server'] else 'peer'}"
                for each in events["transfer"]
            )
            lines.append(
                f"{fault['name']} at {fault['started_at']:.0f} s: "
                f"{sum(each['is_late'] for each in events['accepted'])} of "
                f"{len(events['accepted'])} pieces late, longest read "
                f"{max((each['wait_ms'] for each in events['read']), default=0)} ms, "
                f"{dict(sorted(outcomes.items()))}"
            )
        lines += [f"{name}: {event}" for name, events in violations.items() for event in events[:5]]
        return "\n".join(lines)
