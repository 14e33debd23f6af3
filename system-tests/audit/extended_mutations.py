"""The checks of the extended audit fire on a history that is altered in several independent ways.

It takes the options of audit.py. The history needs a `wait_quietly` fault and a withdrawal of over
60 s. The variant relays shows the same for the checks of relays, hints and title moves.
"""

from harness.script import VARIANT, run_test
from extended_checker import ExtendedChecker
from extended_operator import ExtendedFaultInjector, OperatedWorkload, RelayedWorkload
from history import read_events
from recording import parse_options, record_history

EXPECTED_CHECKS = {
    "incomplete_update",
    "stale_echo",
    "lease_limit",
    "endpoint",
    "pair",
    "grant",
    "ticket_key",
    "datagram_length",
    "incarnation",
    "withdrawal",
    "lease_leak",
    "free_server",
    "unreported_pieces",
    "durability_content",
    "route",
    "lever",
}
EXPECTED_CAPABILITY_CHECKS = {
    "hint",
    "interval",
    "title_move",
    "wrong_relay",
    "relay_source",
    "relay_notice",
    "relay_endpoint",
    "relay_ticket_key",
    "relay_incomplete_update",
    "relay_stale_echo",
    "relay_lease_limit",
    "relay_lever",
    "relay_silence",
    "relay_slots",
}


def mutate_exchange(event):
    exchange, selector = event["exchange"], event["peer_id"] % 16
    offer = exchange["offer"] or {}
    if event["peer_id"] < 1 << 32:
        offer["budget"] = offer.get("budget", 0) + 100
    elif selector == 0:
        offer["is_complete"] = False
    elif selector in (1, 2, 3):
        exchange["echo"] = [0, 0, 0]
    elif selector == 4:
        offer.update(lease_limit=0, lease_limit_cells=0)
    elif selector == 5:
        offer["port"] = 1
    elif selector == 6:
        exchange["connectivity"] = {"reachability": "UDP_BLOCKED"}
    elif selector == 7:
        exchange["access_pass"] = None
    elif selector == 8:
        event["ticket_key"] = "00"
    elif selector == 9:
        offer["holdings"] = []


def mutate_events(events):
    for event in events:
        if event["kind"] == "exchange":
            mutate_exchange(event)
        elif event["kind"] == "lever" and event["state"] != "on":
            continue
        elif event["kind"] == "reply" and event["peer_id"] % 16 == 10:
            event["datagram_length"] = 1401
            event["reply"].pop("route", None)
            event["reply"].get("acknowledgement", {})["lease_count"] = 50
        elif (
            event["kind"] == "reply"
            and event["reply"].get("refusal", {}).get("reason") == "TITLE_WITHDRAWN"
        ):
            event["reply"]["refusal"]["reason"] = "OVERLOADED"
        yield event


def mutate_relay_exchange(event):
    exchange, selector = event["exchange"], event["peer_id"] % 8
    offer = exchange["offer"] or {}
    if selector == 0:
        offer["is_complete"] = False
    elif selector == 1:
        exchange["echo"] = [0, 0, 0]
    elif selector == 2:
        offer.update(lease_limit=0, lease_limit_cells=0)
    elif selector == 3:
        exchange["connectivity"]["relay_slot_count"] = 0
    elif selector == 4:
        event["ticket_key"] = "00"


def mutate_capability_events(events):
    """Each relay breaks one rule, chosen by its id. A third of the others declare nothing."""
    events = list(events)
    relay_ids = {
        assignment["relay"]["relay_id"]
        for event in events
        if event["kind"] == "reply"
        for assignment in event["reply"].get("list", {}).get("assignments", ())
        if "relay" in assignment
    }
    for event in events:
        kind, peer_id = event["kind"], event.get("peer_id")
        if peer_id not in relay_ids:
            if kind == "exchange" and peer_id % 3 == 0:
                event["exchange"]["capabilities"] = 0
        elif kind == "exchange" and event["exchange"].get("connectivity"):
            mutate_relay_exchange(event)
        elif kind in ("client", "slot_count") and peer_id % 8 == 5:
            event["slot_count"] = 0
        elif kind == "send" and peer_id % 8 == 6:
            continue
        elif kind == "client" and peer_id % 8 == 7:
            lever = {"lever": "excluded-sources", "target": peer_id, "state": "on"}
            yield {"kind": "lever", "time": 0, **lever}
        yield event


def check_extended_mutations():
    faults = ["wait_quietly", "grow_shards_during_failover", "drain_leader", "wait_quietly"]
    workload_class, mutate, expected_checks = OperatedWorkload, mutate_events, EXPECTED_CHECKS
    if VARIANT == "relays":
        faults = ["split_title_during_failover", "wait_quietly"]
        workload_class, mutate = RelayedWorkload, mutate_capability_events
        expected_checks = EXPECTED_CAPABILITY_CHECKS
    options = parse_options(ExtendedFaultInjector, faults=faults)
    history_file = options.history or record_history(options, workload_class, ExtendedFaultInjector)
    violations = ExtendedChecker().check_events(mutate(read_events(history_file))).violations
    print({check: len(details) for check, details in violations.items()})
    missed_checks = sorted(expected_checks - violations.keys())
    return not missed_checks, f"checks that did not fire: {missed_checks}"


if __name__ == "__main__":
    run_test(check_extended_mutations, seconds=360, cores=3, variants=["relays"])
