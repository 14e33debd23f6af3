"""The JSON form of exchanges and replies, for HTTPS."""

import base64
import itertools
import struct
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from protocol.encoding import UINT64_MASK, Message, format_endpoint, parse_endpoint
from protocol.grants import format_access_pass, parse_ticket
from protocol.messages import (
    ACKNOWLEDGEMENT,
    ASSIGNMENT,
    CONNECTIVITY,
    DEMAND,
    EXCHANGE,
    OFFER,
    REPLY,
)

STAMP_FIELD_NAMES = ("term", "time_ms", "cookie")


def convert_fields(fields: Message, **converters: Callable[[Any], Any]) -> Message:
    """Returns a copy of `fields` without None values, with each converter applied to the field of
    its name.
    """
    return {
        name: converters[name](value) if name in converters else value
        for name, value in fields.items()
        if value is not None
    }


def format_cell_set(cells: int) -> str:
    return str(struct.unpack(">q", struct.pack(">Q", cells & UINT64_MASK))[0])


def encode_json_offer(offer: Message) -> Message:
    body = convert_fields(
        {**OFFER.defaults, **offer},
        clock_ms=str,
        base_sequence=str,
        sequence=str,
        budget_cells=format_cell_set,
        lease_limit_cells=format_cell_set,
        alternate_endpoint=format_endpoint,
        holdings=lambda holdings: [{"scope": scope, "items": bounds} for scope, bounds in holdings],
    )
    body["update"] = {
        name: body.pop(name) for name in ("base_sequence", "sequence", "is_complete", "holdings")
    }
    return body


def encode_json_leases(leases: Iterable[Sequence[int]]) -> list[Message]:
    return [
        {"lease_id": str(lease_id), "delivered_kibibytes": kibibytes}
        for lease_id, kibibytes in leases
    ]


def encode_json_exchange(exchange: Message) -> tuple[str, Message]:
    """Returns (path, body) of the HTTPS request. The path presents the access pass."""
    body = convert_fields(
        {**EXCHANGE.defaults, **exchange},
        incarnation=str,
        sequence=str,
        routing_version=str,
        offer=encode_json_offer,
        echo=lambda stamp: dict(zip(STAMP_FIELD_NAMES, map(str, stamp))),
        demand=lambda demand: convert_fields({**DEMAND.defaults, **demand}, min_map_version=str),
        connectivity=lambda connectivity: convert_fields(
            {**CONNECTIVITY.defaults, **connectivity},
            mapping_cookie=str,
            local_endpoint=format_endpoint,
            key_fingerprint=lambda text: base64.b64encode(bytes.fromhex(text)).decode(),
        ),
    )
    usage = {
        name: body.pop(name) for name in ("piece_count", "late_piece_count", "direct_kibibytes")
    }
    usage["leases"] = encode_json_leases(
        itertools.zip_longest(
            body.pop("lease_ids", ()), body.pop("delivered_kibibytes", ()), fillvalue=0
        )
    )
    usage["failures"] = [
        {"source_id": str(source_id), "kind": kind} for source_id, kind in body.pop("failures", ())
    ]
    if released_leases := body.pop("released_leases", ()):
        usage["released_leases"] = encode_json_leases(released_leases)
    for name in ("is_retry", "capabilities"):
        if not body[name]:
            del body[name]
    body.pop("schema_version", None)
    access_pass = body.pop("access_pass", None)
    path_prefix = f"/passes/{format_access_pass(access_pass)}" if access_pass else ""
    return f"{path_prefix}/v1/exchange", {**body, "usage": usage}


def decode_json_stamp(body: Message) -> list[int]:
    return [int(body[name]) for name in STAMP_FIELD_NAMES]


def decode_json_acknowledgement(body: Message) -> Message:
    return convert_fields(
        {**ACKNOWLEDGEMENT.defaults, **body},
        stamp=decode_json_stamp,
        holdings_sequence=int,
        idle_cells=lambda text: int(text) & UINT64_MASK,
        extensions=lambda entries: [
            [int(entry["lease_id"]), entry["end_piece"]] for entry in entries
        ],
        mapping=lambda mapping: convert_fields(mapping, endpoint=parse_endpoint, cookie=int),
        stored_holdings=lambda entries: [[entry["scope"], entry["items"]] for entry in entries],
    )


def decode_json_assignment(body: Message) -> Message:
    fields = convert_fields(
        body,
        source_id=int,
        endpoint=parse_endpoint,
        local_endpoint=parse_endpoint,
        key_fingerprint=lambda text: base64.b64decode(text).hex(),
        relay=lambda relay: {"relay_id": int(relay["relay_id"]), **parse_ticket(relay["ticket"])},
    )
    return {**ASSIGNMENT.defaults, **fields, **parse_ticket(body["ticket"])}


def decode_json_reply(body: Message) -> Message:
    """Converts the parsed body of an HTTPS response to the form of a decoded datagram."""
    return convert_fields(
        {**REPLY.defaults, **body},
        incarnation=int,
        sequence=int,
        acknowledgement=decode_json_acknowledgement,
        list=lambda source_list: convert_fields(
            source_list,
            map_version=int,
            assignments=lambda entries: list(map(decode_json_assignment, entries)),
        ),
        refusal=lambda refusal: convert_fields(refusal, stamp=decode_json_stamp),
        route=lambda route: convert_fields(
            route, routing_version=int, replicas=lambda texts: list(map(parse_endpoint, texts))
        ),
        cache_advice=lambda advice: {"wake_shard_id": None, **advice},
    )
