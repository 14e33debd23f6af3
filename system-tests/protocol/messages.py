"""The messages of wire version 2.

A message is a JSON-serializable dictionary with the field names of docs/protocol.md:

- A stamp is [term, time_ms, cookie], an endpoint [address, port], a holding [scope, bounds], an
  extension [lease_id, end_piece] and a failure [source_id, kind].
- An enumeration is its name; encoders also accept a code. A set of cells is an unsigned integer.
- A ticket, an access pass and a key fingerprint are hexadecimal.
- An offer contains the fields of `update`, and an exchange those of `usage`. `usage.leases` is
  `lease_ids`, the parallel list `delivered_kibibytes`, and `released_leases`, a list of
  [lease_id, positive kibibytes].
- A relayed assignment has a `relay`: `relay_id`, `ticket`, `lease_id` and the window.
- With `schema_version` 0, a message is encoded as release dc6fd203 does.
- Encoders require the fields that have no default in their `Block`, and validate nothing else.
  Decoders omit absent parts, but an exchange always has `offer` and `demand`, which may be None.
"""

import itertools
import socket
import struct
from collections.abc import Callable
from typing import NamedTuple

from protocol.encoding import (
    UINT64_MASK,
    Block,
    Codec,
    Holding,
    Message,
    MessageReader,
    create_enum_codec,
    create_hex_codec,
    decode_endpoint,
    encode_address,
    encode_group,
    encode_holdings,
    encode_optional,
    encode_rows,
)
from protocol.grants import ACCESS_PASS, CELLS_PER_FRAME, TICKET, decode_ticket

PURPOSES = ("JOIN", "AUDIT", "REFRESH", "REPAIR", "HEARTBEAT")
REFUSAL_REASONS = (
    "NOT_LEADER",
    "WRONG_SHARD",
    "ECHO_REQUIRED",
    "OVERLOADED",
    "RATE_LIMITED",
    "MAP_BEHIND",
    "DEFERRED",
    "NO_SOURCE",
    "TITLE_WITHDRAWN",
    "INVALID",
    "NOT_GRANTED",
    "NO_QUORUM",
    "USE_ORIGIN",
)
FAILURE_KINDS = ("UNREACHABLE", "SLOW", "REFUSED", "CORRUPT", "SUSPECTED", "NO_PATH")
REACHABILITIES = ("UNKNOWN", "OPEN", "INDEPENDENT_MAPPING", "DEPENDENT_MAPPING", "UDP_BLOCKED")
BROWSER_REACHABILITIES = ("WEBRTC", "SERVERS_ONLY")
PATH_KINDS = ("TCP", "DIRECT", "RENDEZVOUS")
PUNCH_PREFIX = b"\x02\x7f"
SCHEMA_ID = 1
SCHEMA_VERSION = 1
HINTS_CAPABILITY = 1
RELAYS_CAPABILITY = 2
TITLE_MOVES_CAPABILITY = 4
ZERO_STAMP = (0, 0, 0)
NO_SHARD_ID = 0xFFFF
TITLES_PER_SCOPE = 512
MAX_ASSIGNMENT_COUNT = 8
CADENCE_EXTRA_ASSIGNMENT_COUNT = 3


def encode_punch(lease_id: int) -> bytes:
    return PUNCH_PREFIX + struct.pack(">q", lease_id)


def decode_punch(datagram: bytes) -> int:
    """Returns the lease id."""
    prefix, lease_id = struct.unpack(">2sq", datagram)
    if prefix != PUNCH_PREFIX:
        raise ValueError(f"expected prefix {PUNCH_PREFIX.hex()}, got {prefix.hex()}")
    return int(lease_id)


STAMP = Codec(
    "24s", lambda stamp: struct.pack(">3q", *stamp), lambda item: list(struct.unpack(">3q", item))
)
ENDPOINT = Codec(
    "18s",
    lambda endpoint: struct.pack(">16sH", encode_address(endpoint[0]), endpoint[1]),
    lambda item: decode_endpoint(*struct.unpack(">16sH", item)),
)
LOCAL_ENDPOINT = Codec(
    "6s",
    lambda endpoint: struct.pack(">4sH", socket.inet_aton(endpoint[0]), endpoint[1])
    if endpoint
    else b"",
    lambda item: [socket.inet_ntoa(item[:4]), int.from_bytes(item[4:], "big")]
    if any(item)
    else None,
)
FINGERPRINT = Codec(
    "32s", lambda text: bytes.fromhex(text or ""), lambda item: item.hex() if any(item) else None
)
CELL_SET = Codec("Q", lambda cells: cells & UINT64_MASK, int)
OPTIONAL_SHARD_ID = Codec(
    "H",
    lambda shard_id: NO_SHARD_ID if shard_id is None else shard_id,
    lambda item: None if item == NO_SHARD_ID else item,
)
EXCHANGE = Block(
    ("shard_id", "H"),
    ("incarnation", "q"),
    ("sequence", "q"),
    ("purpose", create_enum_codec(PURPOSES)),
    ("echo", STAMP, ZERO_STAMP),
    ("routing_version", "q", 0),
    ("audit_first_scope", "i", 0),
    ("piece_count", "H", 0),
    ("late_piece_count", "H", 0),
    ("direct_kibibytes", "i", 0),
    ("is_retry", "?", False),
    ("capabilities", "i", 0),
    version_0_size=64,
)
OFFER = Block(
    ("port", "H"),
    ("budget", "H"),
    ("lease_limit", "H"),
    ("load_percent", "B", 0),
    ("clock_ms", "q"),
    ("base_sequence", "q"),
    ("sequence", "q"),
    ("is_complete", "?", True),
    ("budget_cells", CELL_SET, 0),
    ("lease_limit_cells", CELL_SET, 0),
    ("slot_kilobits_per_second", "i", 0),
)
DEMAND = Block(
    ("title_id", "i"),
    ("first_piece", "i"),
    ("piece_count", "i"),
    ("slot_count", "B"),
    ("min_map_version", "q", 0),
    ("is_urgent", "?", False),
    ("is_fallback", "?", False),
)
CADENCE = Block(
    ("piece_bytes", "i"),
    ("interval_ms", "i"),
    ("start_ms", "i"),
    ("downlink_ms", "H"),
    ("setup_ms", "H"),
    ("guard_ms", "H"),
    ("max_lead_seconds", "H"),
)
LEASE = Block(("lease_id", "q"), ("delivered_kibibytes", "i"))
FAILURE = Block(("source_id", "q"), ("kind", create_enum_codec(FAILURE_KINDS)))
ACCESS_PASS_ENTRY = Block(("access_pass", create_hex_codec(ACCESS_PASS.layout.size)))
ENDPOINT_ENTRY = Block(("endpoint", ENDPOINT))
VERSION_0_CONNECTIVITY_FIELDS = (
    ("reachability", create_enum_codec(REACHABILITIES + BROWSER_REACHABILITIES)),
    ("mapping_cookie", "q", 0),
    ("is_rendezvous_requested", "?", False),
    ("local_endpoint", LOCAL_ENDPOINT, None),
    ("key_fingerprint", FINGERPRINT, None),
)
VERSION_0_CONNECTIVITY = Block(*VERSION_0_CONNECTIVITY_FIELDS)
CONNECTIVITY = Block(
    *VERSION_0_CONNECTIVITY_FIELDS, ("relay_slot_count", "B", 0), version_0_size=48
)
CACHE_ROLE = Block(("wake_shard_id", OPTIONAL_SHARD_ID, None), ("is_copier", "?", False))
VIEWING_REPORT = Block(
    ("first_sequence", "q", 0),
    ("title_id", "i"),
    ("peer_kibibytes", "i", 0),
    ("server_kibibytes", "i", 0),
    ("origin_kibibytes", "i", 0),
    ("viewing_ms", "i", 0),
    ("startup_count", "B", 0),
    ("startup_ms", "i", 0),
    ("stall_count", "B", 0),
    ("stall_ms", "i", 0),
    ("is_moved", "?", False),
    ("number", "H", 0),
    ("age_seconds", "H", 0),
)
REPLY = Block(("shard_id", "H"), ("incarnation", "q"), ("sequence", "q"), ("pace_ms", "H", 0))
ACKNOWLEDGEMENT = Block(
    ("stamp", STAMP),
    ("is_echo_fresh", "?"),
    ("interval_ms", "H"),
    ("holdings_sequence", "q"),
    ("lease_count", "H"),
    ("demand_weight", "H", 0),
    ("idle_cells", CELL_SET, 0),
    ("return_delay_ms", "H", 0),
)
EXTENSION = Block(("lease_id", "q"), ("end_piece", "i"))
MAPPING = Block(("endpoint", ENDPOINT), ("cookie", "q"))
SOURCE_LIST = Block(("map_version", "q"), ("title_id", "i"), ("first_piece", "i"))
ASSIGNMENT = Block(
    ("source_id", "q"),
    ("is_server", "?"),
    ("endpoint", ENDPOINT),
    ("end_piece", "i"),
    ("ticket", create_hex_codec(TICKET.layout.size)),
    ("path_kind", create_enum_codec(PATH_KINDS), "TCP"),
    ("local_endpoint", LOCAL_ENDPOINT, None),
    ("key_fingerprint", FINGERPRINT, None),
    ("first_cell", "B", 0),
    ("cell_count", "B", CELLS_PER_FRAME),
    ("transfer_ms", "H", 0),
    ("lead_seconds", "H", 0),
    ("skipped_piece_count", "H", 0),
)
REFUSAL = Block(
    ("reason", create_enum_codec(REFUSAL_REASONS)),
    ("retry_after_ms", "H"),
    ("stamp", STAMP, ZERO_STAMP),
)
ROUTE = Block(("shard_id", "H"), ("routing_version", "q"), ("shard_count", "H"))
CACHE_ADVICE = Block(
    ("wake_shard_id", OPTIONAL_SHARD_ID, None),
    ("is_copy_order", "?"),
    ("move_shard_id", OPTIONAL_SHARD_ID, None),
    ("move_title_id", "i", 0),
    version_0_size=3,
)
RETENTION_VALUE = Block(("title_id", "i"), ("start_piece", "i"), ("end_piece", "i"), ("value", "B"))
PROBE = Block(("id", "q"), ("is_filter_test", "?", False))
REFLECTION = Block(
    ("probe_id", "q"), ("observed", ENDPOINT), ("is_unsolicited", "?"), ("alternate_port", "H")
)
RENDEZVOUS_NOTICE = Block(
    ("source_incarnation", "q"),
    ("lease_id", "q"),
    ("viewer_id", "q"),
    ("issued_ms", "q"),
    ("viewer_endpoint", ENDPOINT),
)
RELAY_TICKET_FIELDS = (
    ("ticket", create_hex_codec(TICKET.layout.size)),
    ("first_cell", "B"),
    ("cell_count", "B"),
)
RELAY = Block(("assignment_index", "B"), ("relay_id", "q"), *RELAY_TICKET_FIELDS)
RELAY_NOTICE = Block(
    ("source_incarnation", "q"),
    ("lease_id", "q"),
    ("viewer_id", "q"),
    ("issued_ms", "q"),
    ("relay_endpoint", ENDPOINT),
    *RELAY_TICKET_FIELDS,
)
HINT = Block(("shard_id", "H"), ("incarnation", "q"), ("sequence", "q"))
# Only its first fields.
SIGNAL = Block(("lease_id", "q"), ("viewer_id", "q"))


def encode_exchange_groups(exchange: Message) -> bytes:
    offer, demand, access_pass = (
        exchange.get("offer"),
        exchange.get("demand"),
        exchange.get("access_pass"),
    )
    parts = [encode_optional(OFFER, offer)]
    if offer:
        parts.append(encode_holdings(offer["holdings"]))
    parts.append(encode_optional(DEMAND, demand))
    if demand:
        parts.append(encode_optional(CADENCE, demand.get("cadence")))
    leases = list(
        itertools.zip_longest(
            exchange.get("lease_ids", ()), exchange.get("delivered_kibibytes", ()), fillvalue=0
        )
    )
    leases += [
        (lease_id, -kibibytes)
        for lease_id, kibibytes in exchange.get("released_leases", ())
        if kibibytes
    ]
    parts += [
        encode_rows(LEASE, leases),
        encode_rows(FAILURE, exchange.get("failures", ())),
        encode_optional(ACCESS_PASS_ENTRY, exchange if access_pass else None),
    ]
    alternate_endpoint = offer and offer.get("alternate_endpoint")
    has_cache_role = exchange.get("wake_shard_id") is not None or exchange.get("is_copier")
    is_version_0 = exchange.get("schema_version") == 0
    omissible_groups = [
        (ENDPOINT_ENTRY, {"endpoint": alternate_endpoint} if alternate_endpoint else None),
        (VERSION_0_CONNECTIVITY if is_version_0 else CONNECTIVITY, exchange.get("connectivity")),
        (CACHE_ROLE, exchange if has_cache_role else None),
    ]
    reports = exchange.get("viewing_reports")
    while not reports and omissible_groups and not omissible_groups[-1][1]:
        omissible_groups.pop()
    parts += [encode_optional(block, entry) for block, entry in omissible_groups]
    return b"".join(parts) + (encode_group(VIEWING_REPORT, reports) if reports else b"")


def decode_exchange_groups(reader: MessageReader) -> Message:
    if offer := reader.read_optional(OFFER):
        offer["holdings"] = reader.read_holdings()
    if (demand := reader.read_optional(DEMAND)) and (cadence := reader.read_optional(CADENCE)):
        demand["cadence"] = cadence
    leases = reader.read_rows(LEASE)
    parts: Message = {
        "offer": offer,
        "demand": demand,
        "lease_ids": [lease_id for lease_id, kibibytes in leases if kibibytes >= 0],
        "delivered_kibibytes": [kibibytes for _, kibibytes in leases if kibibytes >= 0],
        "released_leases": [
            [lease_id, -kibibytes] for lease_id, kibibytes in leases if kibibytes < 0
        ],
        "failures": reader.read_rows(FAILURE),
    }
    parts.update(reader.read_optional(ACCESS_PASS_ENTRY) or {})
    if (alternate := reader.read_optional(ENDPOINT_ENTRY, is_omissible=True)) and offer:
        offer["alternate_endpoint"] = alternate["endpoint"]
    if connectivity := reader.read_optional(CONNECTIVITY, is_omissible=True):
        parts["connectivity"] = connectivity
    parts.update(reader.read_optional(CACHE_ROLE, is_omissible=True) or {})
    return parts


def encode_reply_groups(reply: Message) -> bytes:
    acknowledgement, source_list, route = (
        reply.get("acknowledgement"),
        reply.get("list"),
        reply.get("route"),
    )
    parts = [encode_optional(ACKNOWLEDGEMENT, acknowledgement)]
    if acknowledgement:
        parts += [
            encode_rows(EXTENSION, acknowledgement.get("extensions", ())),
            encode_optional(MAPPING, acknowledgement.get("mapping")),
            encode_holdings(acknowledgement.get("stored_holdings", ())),
        ]
    parts.append(encode_optional(SOURCE_LIST, source_list))
    if source_list:
        parts.append(encode_group(ASSIGNMENT, source_list["assignments"]))
    parts += [encode_optional(REFUSAL, reply.get("refusal")), encode_optional(ROUTE, route)]
    if route:
        parts.append(
            encode_group(ENDPOINT_ENTRY, [{"endpoint": endpoint} for endpoint in route["replicas"]])
        )
    if advice := reply.get("cache_advice"):
        copy_order = advice.get("copy_order")
        parts += [
            encode_optional(CACHE_ADVICE, {**advice, "is_copy_order": bool(copy_order)}),
            encode_group(
                RETENTION_VALUE, [copy_order] if copy_order else advice.get("retention_values", ())
            ),
        ]
    return b"".join(parts)


def decode_reply_groups(reader: MessageReader) -> Message:
    if acknowledgement := reader.read_optional(ACKNOWLEDGEMENT):
        acknowledgement["extensions"] = reader.read_rows(EXTENSION)
        if mapping := reader.read_optional(MAPPING):
            acknowledgement["mapping"] = mapping
        acknowledgement["stored_holdings"] = reader.read_holdings()
    if source_list := reader.read_optional(SOURCE_LIST):
        source_list["assignments"] = [
            {**assignment, "lease_id": decode_ticket(assignment["ticket"])["lease_id"]}
            for assignment in reader.read_group(ASSIGNMENT)
        ]
    refusal = reader.read_optional(REFUSAL)
    if route := reader.read_optional(ROUTE):
        route["replicas"] = [entry["endpoint"] for entry in reader.read_group(ENDPOINT_ENTRY)]
    if advice := reader.read_optional(CACHE_ADVICE, is_omissible=True):
        shard_id, title_id = advice.pop("move_shard_id"), advice.pop("move_title_id")
        if shard_id is not None:
            advice["title_move"] = {"shard_id": shard_id, "title_id": title_id}
        advice["retention_values"] = reader.read_group(RETENTION_VALUE)
        if advice.pop("is_copy_order"):
            (advice["copy_order"],), advice["retention_values"] = advice["retention_values"], []
    for relay in reader.read_group(RELAY, is_omissible=True):
        if not source_list:
            raise ValueError(f"expected a list in a reply with relay {relay}")
        relay["lease_id"] = decode_ticket(relay["ticket"])["lease_id"]
        source_list["assignments"][relay.pop("assignment_index")]["relay"] = relay
    parts = {
        "acknowledgement": acknowledgement,
        "list": source_list,
        "refusal": refusal,
        "route": route,
        "cache_advice": advice,
    }
    return {name: part for name, part in parts.items() if part}


class Template(NamedTuple):
    template_id: int
    is_to_client: bool
    block: Block
    encode_groups: Callable[[Message], bytes] = lambda message: b""
    decode_groups: Callable[[MessageReader], Message] = lambda reader: {}


TEMPLATES = {
    "exchange": Template(1, False, EXCHANGE, encode_exchange_groups, decode_exchange_groups),
    "reply": Template(2, True, REPLY, encode_reply_groups, decode_reply_groups),
    "expiry_notice": Template(3, True, Block()),
    "probe": Template(4, False, PROBE),
    "reflection": Template(5, True, REFLECTION),
    "rendezvous_notice": Template(6, True, RENDEZVOUS_NOTICE),
    "hint": Template(9, True, HINT),
    "relay_notice": Template(10, True, RELAY_NOTICE),
    "signal": Template(11, True, SIGNAL),
}
KINDS_BY_TEMPLATE_ID = {template.template_id: kind for kind, template in TEMPLATES.items()}


def encode_message(kind: str, message: Message) -> bytes:
    template = TEMPLATES[kind]
    version = message.get("schema_version", SCHEMA_VERSION)
    fields = template.block.pack_fields(message)
    if version == 0:
        fields = fields[: template.block.version_0_size]
    header = struct.pack(">4H", len(fields), template.template_id, SCHEMA_ID, version)
    return header + fields + template.encode_groups(message)


def decode_message(plaintext: bytes) -> tuple[str, Message]:
    """Returns (kind, message), where kind is a key of TEMPLATES."""
    reader = MessageReader(plaintext)
    block_length, template_id, schema_id, _ = struct.unpack(">4H", reader.read_bytes(8))
    if schema_id != SCHEMA_ID or template_id not in KINDS_BY_TEMPLATE_ID:
        raise ValueError(f"unknown message: schema_id {schema_id}, template_id {template_id}")
    kind = KINDS_BY_TEMPLATE_ID[template_id]
    fields = TEMPLATES[kind].block.unpack_fields(reader.read_bytes(block_length))
    return kind, {**fields, **TEMPLATES[kind].decode_groups(reader)}


def require_kind(expected_kind: str, kind: str, message: Message) -> Message:
    if kind != expected_kind:
        raise ValueError(f"expected message kind {expected_kind}, got {kind}")
    return message


def build_server_holdings(title_id: int) -> list[Holding]:
    """Returns the holdings of a server that has one title."""
    scope, remainder = divmod(title_id, TITLES_PER_SCOPE)
    return [[scope, [remainder, remainder + 1]]]
