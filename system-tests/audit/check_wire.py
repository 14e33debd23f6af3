"""The protocol client matches the test vectors of docs/protocol.md, and decodes what it encodes."""

import json
import re

from harness.builds import BUILD
from harness.script import run_test
from protocol.credentials import NONCE_BYTES, Credential
from protocol.grants import (
    format_access_pass,
    format_ticket,
    issue_access_pass,
    issue_ticket,
    parse_ticket,
)
from protocol.json_messages import encode_json_exchange
from protocol.messages import CADENCE, decode_punch, encode_message, encode_punch
from protocol.routing import rank_shards

EXPIRY = 2_000_000_000
INCARNATION = 0x1122334455667788
EXAMPLE_EXCHANGE = {
    "shard_id": 3,
    "incarnation": INCARNATION,
    "sequence": 2,
    "purpose": "JOIN",
    "routing_version": 5,
    "offer": {
        "port": 8080,
        "budget": 1,
        "lease_limit": 2,
        "clock_ms": 9000,
        "base_sequence": 0,
        "sequence": 1,
        "holdings": [[7, [0, 10, 200, 202]]],
    },
    "demand": {
        "title_id": 7,
        "first_piece": 10,
        "piece_count": 1,
        "slot_count": 1,
        "min_map_version": 4,
    },
}


def assert_matches(path, actual, expected):
    """Compares recursively. A dictionary in `actual` may have keys that `expected` lacks."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_matches(f"{path}.{key}", actual[key], value)
    elif isinstance(expected, list) and len(actual) == len(expected):
        for index, value in enumerate(expected):
            assert_matches(f"{path}[{index}]", actual[index], value)
    elif actual != expected:
        raise AssertionError(f"{path}: expected {expected!r}, got {actual!r}")


def check_test_vectors(document):
    vector_text = re.sub(
        r"\n +", "", re.search(r"```text\n(master_secret.*?)```", document, re.S)[1]
    )
    vectors = dict(line.split() for line in vector_text.splitlines())
    active_key = (1, bytes.fromhex(vectors.pop("master_secret")))
    credential = Credential(active_key, 1001, False, None, EXPIRY, is_account_issued=True)
    access_pass = issue_access_pass(active_key, 1001, 7, EXPIRY)
    content_pass = issue_access_pass(active_key, 1001, 7, EXPIRY, bytes.fromhex("696992647e06"))
    exchange = {**EXAMPLE_EXCHANGE, "access_pass": access_pass}
    version_0_exchange = {**exchange, "schema_version": 0}
    reply = Credential.parse_text(vectors["credential"]).open_reply(bytes.fromhex(vectors["reply"]))
    assert_matches(
        "reply",
        reply,
        {
            "acknowledgement": {
                "stamp": [9, 123456, -2],
                "is_echo_fresh": False,
                "interval_ms": 4500,
                "holdings_sequence": 1,
                "lease_count": 0,
                "demand_weight": 1,
            },
            "list": {
                "map_version": 4,
                "assignments": [
                    {
                        "lease_id": 78,
                        "source_id": 2002,
                        "endpoint": ["192.0.2.1", 8080],
                        "end_piece": 300,
                    }
                ],
            },
        },
    )
    assert_matches(
        "vectors",
        {
            "token": credential.token.hex(),
            "session_key": credential.session_key.hex(),
            "credential": credential.format_text(),
            "request_plaintext": encode_message("exchange", version_0_exchange).hex(),
            "request": credential.seal_exchange(
                version_0_exchange, (1).to_bytes(NONCE_BYTES, "big")
            ).hex(),
            "reply": credential.seal_message(
                "reply", {**reply, "schema_version": 0}, (2).to_bytes(NONCE_BYTES, "big")
            ).hex(),
            "request_v1": credential.seal_exchange(
                exchange, (1).to_bytes(NONCE_BYTES, "big")
            ).hex(),
            "reply_v1": credential.seal_message(
                "reply", reply, (2).to_bytes(NONCE_BYTES, "big")
            ).hex(),
            "ticket": format_ticket(
                {"ticket": issue_ticket(credential.ticket_key, 77, 1002, 7, INCARNATION, 39000)}
            ),
            "access_pass": format_access_pass(access_pass),
            "content_pass": format_access_pass(content_pass),
            "shards": ",".join(map(str, rank_shards(7, 12)[:2])),
        },
        vectors,
    )
    assert_matches(
        "json",
        encode_json_exchange(exchange)[1],
        json.loads(re.search(r"```json\n(.*?)```", document, re.S)[1]),
    )


def check_round_trips():
    endpoint, local_endpoint, fingerprint = ["2001:db8::1", 443], ["192.168.0.2", 9], "ab" * 32
    retention_value = {"title_id": 1, "start_piece": 2, "end_piece": 3, "value": 4}
    assignment = {
        "source_id": 1,
        "is_server": False,
        "endpoint": endpoint,
        "end_piece": 2,
        "lease_id": 3,
        "ticket": issue_ticket(bytes(16), 3, 4, 5, 6, 7, 60, 8),
        "path_kind": "RENDEZVOUS",
        "local_endpoint": local_endpoint,
        "key_fingerprint": fingerprint,
        "first_cell": 60,
        "cell_count": 8,
        "transfer_ms": 9,
        "lead_seconds": 10,
        "skipped_piece_count": 11,
    }
    reply = {"shard_id": 1, "incarnation": -2, "sequence": 3, "pace_ms": 4}
    messages = [
        (
            "exchange",
            {
                **EXAMPLE_EXCHANGE,
                "echo": [1, 2, -3],
                "audit_first_scope": 4,
                "piece_count": 5,
                "late_piece_count": 1,
                "direct_kibibytes": 6,
                "is_retry": True,
                "capabilities": 1,
                "lease_ids": [7, 8],
                "delivered_kibibytes": [0, 9],
                "released_leases": [[10, 11]],
                "failures": [[12, "NO_PATH"]],
                "access_pass": "cd" * 34,
                "wake_shard_id": 0,
                "is_copier": True,
                "offer": {
                    **EXAMPLE_EXCHANGE["offer"],
                    "load_percent": 1,
                    "is_complete": False,
                    "budget_cells": 1 << 63,
                    "lease_limit_cells": 3 << 62,
                    "slot_kilobits_per_second": 2,
                    "alternate_endpoint": endpoint,
                },
                "demand": {
                    **EXAMPLE_EXCHANGE["demand"],
                    "cadence": dict(zip(CADENCE.names, range(100, 107))),
                },
                "connectivity": {
                    "reachability": "UDP_BLOCKED",
                    "mapping_cookie": -1,
                    "is_rendezvous_requested": True,
                    "local_endpoint": local_endpoint,
                    "key_fingerprint": fingerprint,
                },
            },
        ),
        (
            "reply",
            {
                **reply,
                "list": {
                    "map_version": 1,
                    "title_id": 2,
                    "first_piece": 3,
                    "assignments": [assignment] * 2,
                },
                "acknowledgement": {
                    "stamp": [1, 2, 3],
                    "is_echo_fresh": True,
                    "interval_ms": 4,
                    "holdings_sequence": 5,
                    "lease_count": 6,
                    "demand_weight": 7,
                    "idle_cells": 1 << 63,
                    "return_delay_ms": 8,
                    "extensions": [[9, 10]],
                    "mapping": {"endpoint": endpoint, "cookie": -11},
                    "stored_holdings": [[1, [2, 300]], [4, []]],
                },
                "refusal": {"reason": "NO_QUORUM", "retry_after_ms": 1, "stamp": [2, 3, 4]},
                "route": {
                    "shard_id": 1,
                    "routing_version": 2,
                    "shard_count": 3,
                    "replicas": [endpoint, local_endpoint],
                },
                "cache_advice": {"wake_shard_id": 0, "retention_values": [retention_value] * 2},
            },
        ),
        (
            "reply",
            {
                **reply,
                "cache_advice": {
                    "wake_shard_id": None,
                    "copy_order": retention_value,
                    "retention_values": [],
                },
            },
        ),
        ("expiry_notice", {}),
        ("hint", {"shard_id": 1, "incarnation": -2, "sequence": 3}),
        ("probe", {"id": 1, "is_filter_test": True}),
        (
            "reflection",
            {"probe_id": 1, "observed": endpoint, "is_unsolicited": True, "alternate_port": 2},
        ),
        (
            "rendezvous_notice",
            {
                "source_incarnation": 1,
                "lease_id": 2,
                "viewer_id": 3,
                "issued_ms": 4,
                "viewer_endpoint": endpoint,
            },
        ),
    ]
    credential = Credential((1, bytes(32)), 1, False, endpoint[0])
    for kind, message in messages:
        assert_matches(
            kind, credential.open_message(credential.seal_message(kind, message)), [kind, message]
        )
    assert_matches("ticket", assignment, parse_ticket(format_ticket(assignment)))
    assert_matches("punch", decode_punch(encode_punch(-5)), -5)


def check_protocol_client():
    try:
        check_test_vectors((BUILD.directory / "docs/protocol.md").read_text(encoding="utf-8"))
        check_round_trips()
    except AssertionError as error:
        return False, str(error)
    return True, "every test vector and round trip matches"


run_test(check_protocol_client, seconds=1, cores=0.5)
