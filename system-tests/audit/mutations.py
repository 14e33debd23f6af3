"""Shows that every check can fire: each mutation alters a recorded history and must add a
violation.

A mutation is a generator over events. Most change only one event.
"""

from concurrent.futures import ProcessPoolExecutor

from protocol.grants import CELLS_PER_FRAME
from checker import Checker
from history import read_events

MIN_MUTATION_TIME = 60


def get_reply(event):
    return event["reply"] if event["kind"] == "reply" and event["is_accepted"] else {}


def mutate_once(mutate_event):
    """Turns a function that mutates an event and returns True into a mutation of the first such
    event.
    """

    def mutate_events(events):
        is_done = False
        for event in events:
            is_done = is_done or (event["time"] > MIN_MUTATION_TIME and mutate_event(event))
            yield event

    return mutate_events


def mutate_list(mutate_source_list):
    def mutate_event(event):
        source_list = get_reply(event).get("list")
        is_peer_list = bool(source_list) and not source_list["assignments"][0]["is_server"]
        if is_peer_list:
            mutate_source_list(source_list)
        return is_peer_list

    return mutate_once(mutate_event)


def reduce_server_slots(events):
    for event in events:
        if event["kind"] in ("client", "slot_count") and event["slot_count"] >= 10:
            event["slot_count"] -= 1
        yield event


def duplicate_one_lease(events):
    """Gives a viewer a second lease on a peer that has never had more than one slot."""
    max_slot_counts, is_done = {}, False
    for event in events:
        if event["kind"] in ("client", "slot_count"):
            max_slot_counts[event["peer_id"]] = max(
                event["slot_count"], max_slot_counts.get(event["peer_id"], 0)
            )
        yield event
        source_list = get_reply(event).get("list")
        if (
            source_list
            and not is_done
            and max_slot_counts[source_list["assignments"][0]["source_id"]] == 1
        ):
            source_list["assignments"][0]["lease_id"] ^= 1 << 34
            is_done = True
            yield event


def overlap_one_cell(events):
    """Adds a lease on the last cell of a window, on a peer that never had more than one slot."""
    max_slot_counts, is_done = {}, False
    for event in events:
        if event["kind"] in ("client", "slot_count"):
            max_slot_counts[event["peer_id"]] = max(
                event["slot_count"], max_slot_counts.get(event["peer_id"], 0)
            )
        yield event
        source_list = get_reply(event).get("list")
        if (
            source_list
            and not is_done
            and max_slot_counts[source_list["assignments"][0]["source_id"]] == 1
        ):
            assignment = source_list["assignments"][0]
            last_cell = (assignment["first_cell"] + assignment["cell_count"] - 1) % CELLS_PER_FRAME
            assignment.update(
                lease_id=assignment["lease_id"] ^ 1 << 34, first_cell=last_cell, cell_count=1
            )
            is_done = True
            yield event


def lower_viewer_map_version(events):
    versions, is_done = {}, False
    for event in events:
        source_list = get_reply(event).get("list")
        if source_list and not is_done:
            if event["time"] > MIN_MUTATION_TIME and event["peer_id"] in versions:
                source_list["map_version"], is_done = versions[event["peer_id"]] - 1, True
            versions[event["peer_id"]] = source_list["map_version"]
        yield event


def silence_one_server(events):
    server_id = None
    for event in events:
        if server_id is None and event["kind"] == "client" and event["is_server"]:
            server_id = event["peer_id"]
        if not (
            event["kind"] == "send"
            and event["peer_id"] == server_id
            and event["time"] > MIN_MUTATION_TIME
        ):
            yield event


def reuse_map_version(event):
    is_match = event["kind"] == "map_push" and bool(event["version"])
    if is_match:
        event["version"] = 2
    return is_match


def lower_holdings_sequence(event):
    acknowledgement = get_reply(event).get("acknowledgement", {})
    is_match = bool(acknowledgement.get("stored_holdings"))
    if is_match:
        acknowledgement["holdings_sequence"] = 0
    return is_match


def remove_one_stored_piece(event):
    holdings = get_reply(event).get("acknowledgement", {}).get("stored_holdings")
    if holdings:
        holdings[0][1][-1] -= 1
    return bool(holdings)


def remove_refusal(event):
    reply = get_reply(event)
    is_match = reply.get("refusal", {}).get("reason") == "NO_SOURCE"
    if is_match:
        del reply["refusal"]
    return is_match


def refuse_valid_access_pass(event):
    reply = get_reply(event)
    is_match = "list" in reply
    if is_match:
        del reply["list"], reply["acknowledgement"]
        reply["refusal"] = {"reason": "NOT_GRANTED"}
    return is_match


def refuse_server_lists(events, reason: str = "NO_SOURCE"):
    for event in events:
        reply = get_reply(event)
        if (
            "list" in reply
            and reply["list"]["assignments"][0]["is_server"]
            and event["time"] < MIN_MUTATION_TIME
        ):
            del reply["list"]
            reply["refusal"] = {"reason": reason}
        yield event


def drop_replies_of_one_shard(events):
    for event in events:
        if event["kind"] == "fault":
            event["is_tolerated"] = True
        if not (
            event["kind"] == "reply"
            and event["reply"]["shard_id"] == 0
            and event["time"] > MIN_MUTATION_TIME
        ):
            yield event


def append_unanswered_storm(events):
    yield from events
    yield {
        "kind": "storm",
        "time": 0,
        "rate": 1000,
        "counts": {
            "sent": 1000,
            "list": 500,
            "OVERLOADED": 494,
            "unanswered": 6,
            "client_drops": 0,
        },
    }


def mark_not_ready(event):
    if event["kind"] == "fault":
        event["is_ready"] = False
    return event["kind"] == "fault"


def lose_withdrawal(event):
    rows = [row for row in event.get("rows", ()) if row[2] == "withdrawn"]
    for row in rows:
        row[2] = "available"
    return bool(rows)


def lose_registration(event):
    return event["kind"] == "admin_read" and len(event["rows"]) > 10 and event["rows"].pop(0)


def change_content_tags(events):
    for event in events:
        yield {**event, "content_tag": "ff" * 6} if event["kind"] == "title" else event


def corrupt_ticket(source_list):
    assignment = source_list["assignments"][0]
    assignment["ticket"] = assignment["ticket"][:-8] + "00000000"


def shorten_window(source_list):
    source_list["assignments"][0]["cell_count"] -= 1


MUTATIONS = {
    "one slot fewer on each server": ("slots", reduce_server_slots),
    "a second lease on a one-slot peer": ("slots", duplicate_one_lease),
    "two leases overlap in one cell": ("slots", overlap_one_cell),
    "a viewer's map version falls by 1": ("map_version_viewer", lower_viewer_map_version),
    "a shard serves map version 0": (
        "map_version_shard",
        mutate_list(lambda each: each.update(map_version=0)),
    ),
    "a push reuses a version": ("map_version_push", mutate_once(reuse_map_version)),
    "a record is lost": ("durability_sequence", mutate_once(lower_holdings_sequence)),
    "one stored piece is lost": ("durability_content", mutate_once(remove_one_stored_piece)),
    "a listed server sends nothing": ("silence", silence_one_server),
    "a list is empty": ("empty_list", mutate_list(lambda each: each["assignments"].clear())),
    "a list is for another title": (
        "wrong_list",
        mutate_list(lambda each: each.update(title_id=each["title_id"] + 1)),
    ),
    "a ticket has a wrong MAC": ("wrong_list", mutate_list(corrupt_ticket)),
    "a window differs from its ticket": ("wrong_list", mutate_list(shorten_window)),
    "a ticket names other content": ("wrong_list", change_content_tags),
    "a withdrawal is lost": ("admin_write", mutate_once(lose_withdrawal)),
    "a registration is lost": ("admin_write", mutate_once(lose_registration)),
    "a range exceeds the holdings": (
        "unreported_pieces",
        mutate_list(lambda each: each["assignments"][0].update(end_piece=999)),
    ),
    "a list request gets no answer": ("explicit_refusal", mutate_once(remove_refusal)),
    "a valid access pass is refused": ("explicit_refusal", mutate_once(refuse_valid_access_pass)),
    "NO_SOURCE despite a free server": ("live_source", refuse_server_lists),
    "DEFERRED despite a free server": (
        "live_source",
        lambda events: refuse_server_lists(events, "DEFERRED"),
    ),
    "a shard stops answering": ("availability", drop_replies_of_one_shard),
    "1.2% of shed joins get no reply": ("overload_silence", append_unanswered_storm),
    "the cluster stays unready": ("recovery", mutate_once(mark_not_ready)),
}


def count_violations(path, mutation_name):
    events = read_events(path)
    if mutation_name:
        events = MUTATIONS[mutation_name][1](events)
    return {
        check: len(details) for check, details in Checker().check_events(events).violations.items()
    }


def find_missed_mutations(path):
    """Returns the names of the mutations that added no violation to the check that they target."""
    with ProcessPoolExecutor(max_workers=3) as executor:
        futures = {
            name: executor.submit(count_violations, path, name) for name in [None, *MUTATIONS]
        }
    missed_names = []
    for name, (check, _) in MUTATIONS.items():
        added_count = futures[name].result().get(check, 0) - futures[None].result().get(check, 0)
        print(
            f"{'detected' if added_count > 0 else 'MISSED':8} {check:20} +{added_count:<6} {name}"
        )
        if added_count <= 0:
            missed_names.append(name)
    return missed_names
