"""Checks the events of placement_clients.py. It shares no code with checker.py."""

import bisect
import collections

from placement_clients import SLOT_COUNT
from protocol.client import LEASE_SECONDS
from protocol.encoding import Message

SILENCE_SECONDS = 20
PRICE_TOLERANCE = 1e-5


def find_violations(events: list[Message]) -> list[str]:
    violations: list[str] = []
    send_times = collections.defaultdict(list)
    ban_times: dict[int, float] = {}
    offers: dict[int, Message] = {}
    # By viewer, then by lease id: the source and the end of the lease's use.
    leases: dict[int, dict[int, tuple[int, float]]] = collections.defaultdict(dict)
    viewer_versions: dict[int, int] = collections.defaultdict(int)
    shard_versions = collections.defaultdict(lambda: [(0.0, 0)])
    prices, pushed_version = [(0.0, 0.0)], 0

    def report_violation(name: str, event: Message) -> None:
        violations.append(f"{name}: {str(event)[:400]}")

    def find_latest(values: list, time_seconds: float) -> float:
        return values[bisect.bisect(values, (time_seconds, 0)) - 1][1]

    for event in events:
        kind, now, peer_id = event["kind"], event["time"], event.get("peer", 0)
        if kind == "send":
            send_times[peer_id, event["shard"]].append(now)
            leases[peer_id] = {k: v for k, v in leases[peer_id].items() if k in event["lease_ids"]}
        elif kind == "reply" and event["is_list"]:
            version, versions = event["map_version"], shard_versions[event["shard"]]
            if version < max(viewer_versions[peer_id], find_latest(versions, event["sent"])):
                report_violation("map_version", event)
            viewer_versions[peer_id] = version
            versions.append((now, max(version, versions[-1][1])))
            if not event["leases"]:
                report_violation("empty_list", event)
            for lease_id, source_id in event["leases"]:
                leases[peer_id][lease_id] = (source_id, event["sent"] + LEASE_SECONDS)
                lease_count = sum(
                    source == source_id and end > now
                    for held in leases.values()
                    for source, end in held.values()
                )
                if source_id != 1 and lease_count > SLOT_COUNT:
                    report_violation("slots", event)
                if event["sent"] - send_times[source_id, event["shard"]][-1] > SILENCE_SECONDS:
                    report_violation("silence", event)
                if event["sent"] > ban_times.get(source_id, now):
                    report_violation("ban", event)
        elif kind == "ban":
            ban_times[peer_id] = now
        elif kind == "report":
            offers[peer_id] = event["offer"]
        elif kind == "audit":
            if any(event[key] != offers[peer_id][key] for key in ("sequence", "holdings")):
                report_violation("durability", event)
        elif kind in ("price_write", "price_read"):
            is_read = kind == "price_read"
            if is_read and event["price"] < find_latest(prices, event["sent"]) - PRICE_TOLERANCE:
                report_violation("admin_write", event)
            prices.append((now, max(event["price"], prices[-1][1])))
        elif kind == "map_push":
            if event["version"] <= pushed_version:
                report_violation("map_push", event)
            pushed_version = event["version"]
        elif kind in ("client_error", "violation") or (kind == "wake" and not event["is_woken"]):
            report_violation(kind, event)
    return violations


def find_longest_gap(events: list[Message], shard_id: int, start: float, end: float) -> float:
    """Returns the longest time between `start` and `end` without an acknowledgement."""
    times = [
        event["time"]
        for event in events
        if event["kind"] == "reply" and event["shard"] == shard_id and start < event["time"] < end
    ]
    return max(later - earlier for earlier, later in zip([start, *times], [*times, end]))
