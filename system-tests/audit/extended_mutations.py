"""The checks of the extended audit fire on a history that is altered in several independent ways.

It takes the options of audit.py. The history needs a `wait_quietly` fault and a withdrawal of over
60 s.
"""

from harness.script import run_test
from extended_checker import ExtendedChecker
from extended_operator import ExtendedFaultInjector, OperatedWorkload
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


def check_extended_mutations():
    faults = ["wait_quietly", "grow_shards_during_failover", "drain_leader", "wait_quietly"]
    options = parse_options(ExtendedFaultInjector, faults=faults)
    history_file = options.history or record_history(
        options, OperatedWorkload, ExtendedFaultInjector
    )
    violations = ExtendedChecker().check_events(mutate_events(read_events(history_file))).violations
    print({check: len(details) for check, details in violations.items()})
    missed_checks = sorted(EXPECTED_CHECKS - violations.keys())
    return not missed_checks, f"checks that did not fire: {missed_checks}"


if __name__ == "__main__":
    run_test(check_extended_mutations, seconds=360, cores=3)
