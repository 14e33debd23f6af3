#!/usr/bin/env python3
"""Joins a title over UDP, then fetches and verifies one piece.

Implements "The shortest client" of docs/protocol.md, and docs/pieces.md. Requires the
cryptography package. Set SSL_CERT_FILE to trust a self-signed account service.
"""

import argparse
import base64
import contextlib
import hashlib
import http.client
import ipaddress
import json
import os
import secrets
import socket
import ssl
import struct
import sys
import time
import urllib.parse
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

JOIN, HEARTBEAT = 0, 4
ECHO_REQUIRED, NO_QUORUM = 2, 11
FINAL_REFUSALS = {8: "TITLE_WITHDRAWN", 9: "INVALID", 10: "NOT_GRANTED"}
EXPIRY_NOTICE_TEMPLATE = 3
ZERO_STAMP = bytes(24)
REPLY_TIMEOUT_SECONDS = 0.6
SPACING_SECONDS = 3.5
EARLY_SEND_COUNT = 5
TIMEOUT_SECONDS = 30
MAX_IDLE_SECONDS = 15  # A source closes an idle connection after 20 s.

Endpoint = tuple[str, int]


class ProtocolError(Exception):
    """The tracker refused the exchange permanently, or a source sent invalid data."""


@dataclass
class Assignment:
    source_id: int
    endpoint: Endpoint
    ticket: bytes
    key_fingerprint: bytes


@dataclass
class Refusal:
    reason: int
    retry_after_ms: int
    stamp: bytes


@dataclass
class Route:
    shard_id: int
    version: int
    replicas: list[Endpoint]


@dataclass
class Reply:
    sequence: int
    pace_ms: int
    stamp: bytes | None
    assignments: list[Assignment]
    refusal: Refusal | None
    route: Route | None


class MessageReader:
    """Reads Simple Binary Encoding blocks, skipping fixed bytes that it does not know."""

    def __init__(self, data: bytes) -> None:
        self.data = data

    def read_block(self, layout: str, byte_count: int) -> tuple[Any, ...]:
        fields = struct.unpack_from(">" + layout, self.data)
        self.data = self.data[byte_count:]
        return fields

    def read_group(self, layout: str) -> list[tuple[Any, ...]]:
        """Reads a group whose entries have no nested group, or that has at most one entry."""
        entry_bytes, entry_count = self.read_block("BB", 2)
        return [self.read_block(layout, entry_bytes) for _ in range(entry_count)]


def decode_endpoint(packed_address: bytes, port: int) -> Endpoint:
    address = ipaddress.IPv6Address(packed_address)
    return str(address.ipv4_mapped or address), port


def parse_endpoint(text: str) -> Endpoint:
    host, _, port = text.rpartition(":")
    return host.strip("[]"), int(port)


def decode_reply(plaintext: bytes) -> Reply:
    reader = MessageReader(plaintext)
    fixed_bytes, template_id = reader.read_block("HH", 8)
    if template_id == EXPIRY_NOTICE_TEMPLATE:
        raise ProtocolError("the credential has expired")
    _, _, sequence, pace_ms = reader.read_block("HqqH", fixed_bytes)
    reply = Reply(sequence, pace_ms, None, [], None, None)
    for (stamp,) in reader.read_group("24s"):  # acknowledgement
        reply.stamp = stamp
        reader.read_group("")  # extensions
        reader.read_group("")  # mapping
        reader.read_block("", *reader.read_block("H", 2))  # stored_holdings
    for _ in reader.read_group(""):  # list
        reply.assignments = [
            Assignment(source_id, decode_endpoint(address, port), ticket, key)
            for source_id, address, port, ticket, key in reader.read_group("qx16sH4x52s7x32s")
        ]
    for fields in reader.read_group("BH24s"):
        reply.refusal = Refusal(*fields)
    for shard_id, version in reader.read_group("Hq"):
        replicas = [decode_endpoint(*fields) for fields in reader.read_group("16sH")]
        reply.route = Route(shard_id, version, replicas)
    return reply


def compute_splitmix64(value: int) -> int:
    mask = 2**64 - 1
    value = (value + 0x9E3779B97F4A7C15) & mask
    value = ((value ^ (value >> 30)) * 0xBF58476D1CE4E5B9) & mask
    value = ((value ^ (value >> 27)) * 0x94D049BB133111EB) & mask
    return value ^ (value >> 31)


def find_home_route(title_id: int, trackers: dict[str, Any]) -> Route:
    shards = trackers["shard_replicas"]
    shard_id = max(range(len(shards)), key=lambda s: compute_splitmix64(title_id << 32 | s) >> 2)
    replicas = [parse_endpoint(text) for text in shards[shard_id]]
    return Route(shard_id, trackers["routing_version"], replicas)


class TrackerSession:
    """One incarnation of a viewer that uploads nothing."""

    def __init__(self, credential: str, access_pass: str, route: Route) -> None:
        decoded = base64.urlsafe_b64decode(credential.removeprefix("sowatch1.") + "==")
        self.token, session_key = decoded[:-32], decoded[-32:]
        self.cipher = AESGCM(session_key[:16])
        self.access_pass = base64.urlsafe_b64decode(access_pass + "==")
        self.route = route
        self.incarnation = secrets.randbits(63)
        self.sequence = 0
        self.echo = ZERO_STAMP
        self.timeout_count = 0

    def encode_exchange(self, purpose: int, demand: bytes, piece_count: int) -> bytes:
        self.sequence += 1
        header = struct.pack(">4H", 64, 1, 1, 0)
        identity = struct.pack(">Hqq", self.route.shard_id, self.incarnation, self.sequence)
        fields = struct.pack(
            ">B24sqiHHi?", purpose, self.echo, self.route.version, 0, piece_count, 0, 0, False
        )
        # No offer, the demand if any with no cadence, no leases, no failures, and the access pass.
        groups = bytes([52, 0, 23, 1 if demand else 0])
        groups += (demand + bytes([20, 0]) if demand else b"") + bytes([12, 0, 9, 0])
        groups += bytes([34, 1]) + self.access_pass
        # No padding: with its header, nonce and tag, the datagram has the minimum length.
        return header + identity + fields + groups

    def send_exchange(self, plaintext: bytes) -> Reply | None:
        """Sends one datagram, to the next replica after a timeout. Returns None if it is lost."""
        header, nonce = b"\x02\x01" + self.token, os.urandom(12)
        datagram = header + nonce + self.cipher.encrypt(nonce, plaintext, header)
        replica = self.route.replicas[self.timeout_count % len(self.route.replicas)]
        family = socket.AF_INET6 if ":" in replica[0] else socket.AF_INET
        with socket.socket(family, socket.SOCK_DGRAM) as udp_socket:
            udp_socket.settimeout(REPLY_TIMEOUT_SECONDS * (1 + min(self.timeout_count, 3)))
            udp_socket.sendto(datagram, replica)
            try:
                sealed = udp_socket.recv(1400)
                reply = decode_reply(self.cipher.decrypt(sealed[10:22], sealed[22:], sealed[:10]))
            except (TimeoutError, InvalidTag, ValueError):
                self.timeout_count += 1
                return None
        if reply.sequence != self.sequence:
            return None
        if reply.route and not reply.stamp:  # The route now starts with the tracker to ask.
            self.timeout_count = 0
        self.echo = reply.stamp or self.echo
        return reply

    def join_title(self, title_id: int, piece_index: int) -> Assignment:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        is_fallback = False
        while time.monotonic() < deadline:
            if self.sequence > EARLY_SEND_COUNT:
                time.sleep(SPACING_SECONDS)
            demand = struct.pack(">iiiBq??", title_id, piece_index, 1, 1, 0, False, is_fallback)
            reply = self.send_exchange(self.encode_exchange(JOIN, demand, 0))
            if reply is None:
                continue
            if reply.assignments:
                return reply.assignments[0]
            if reply.route and reply.route.shard_id != self.route.shard_id:
                self.route, self.echo, is_fallback = reply.route, ZERO_STAMP, True
            elif reply.route and reply.route.version >= self.route.version:
                self.route = reply.route
            if refusal := reply.refusal:
                if refusal.reason in FINAL_REFUSALS:
                    raise ProtocolError(f"the join was refused: {FINAL_REFUSALS[refusal.reason]}")
                if refusal.reason == ECHO_REQUIRED:
                    self.echo = refusal.stamp
                self.timeout_count += refusal.reason == NO_QUORUM
                time.sleep(max(refusal.retry_after_ms, reply.pace_ms) / 1000)
        raise TimeoutError(f"no list for title {title_id} within {TIMEOUT_SECONDS} s")

    def release_lease(self) -> None:
        """Frees the source's slot with a heartbeat that names no lease."""
        self.send_exchange(self.encode_exchange(HEARTBEAT, b"", 1))


def fetch_url(url: str, authorization: str | None, method: str = "GET") -> bytes:
    headers = {"Authorization": authorization} if authorization else {}
    request = urllib.request.Request(url, headers=headers, method=method)
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        return bytes(response.read())


def connect_to_source(endpoint: Endpoint, key_hash: bytes) -> http.client.HTTPSConnection:
    """Returns a connection whose source has proved the key whose SHA-256 is key_hash."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # The key is checked below.
    host, port = endpoint
    connection = http.client.HTTPSConnection(host, port, timeout=TIMEOUT_SECONDS, context=context)
    connection.connect()
    connection.auto_open = 0  # A new connection would skip the check.
    assert isinstance(connection.sock, ssl.SSLSocket)
    certificate = x509.load_der_x509_certificate(connection.sock.getpeercert(True) or b"")
    key = certificate.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    verify_digest(f"the key of {host}", key, key_hash)
    return connection


def fetch_from_source(connection: http.client.HTTPConnection, path: str, token: str) -> bytes:
    connection.request("GET", path, headers={"Authorization": token})
    response = connection.getresponse()
    if response.status != 200:
        raise ProtocolError(f"{path} on {connection.host} has status {response.status}")
    return response.read()


def verify_digest(name: str, content: bytes, expected_digest: bytes) -> None:
    if hashlib.sha256(content).digest() != expected_digest:
        raise ProtocolError(f"the SHA-256 of {name} is not {expected_digest.hex()}")


def fetch_piece(account_url: str, title_name: str, piece_index: int) -> tuple[int, bytes]:
    """Returns the id of the source that the tracker assigned, and the verified piece."""
    query = urllib.parse.urlencode({"title": title_name})
    grant = json.loads(fetch_url(f"{account_url}/v1/credentials?{query}", None, "POST"))
    credential = grant["credential"]
    descriptor = grant.get("descriptor") or json.loads(
        fetch_url(f"{account_url}/v1/descriptor?{query}", f"Bearer {credential}")
    )
    title_id = descriptor["title"]["id"]

    server = descriptor["servers"][0]
    source = parse_endpoint(server["endpoint"]), base64.b64decode(server["key_fingerprint"])
    connection = connect_to_source(*source)
    manifest = fetch_from_source(
        connection, f"/v1/titles/{title_id}/manifest", f"Sowatch-Pass {descriptor['access_pass']}"
    )
    verify_digest("the manifest", manifest, bytes.fromhex(descriptor["manifest_digest"]))
    magic, version, byte_count, piece_bytes = struct.unpack_from(">4sIQI", manifest)
    if magic != b"SWMF" or version not in (1, 2):
        raise ProtocolError(f"unsupported manifest header {manifest[:8]!r}")
    hashes_start = 20 if version == 1 else 24
    hashes_end = hashes_start + 32 * -(-byte_count // piece_bytes)
    piece_digests = [
        digest for (digest,) in struct.iter_unpack("32s", manifest[hashes_start:hashes_end])
    ]
    if not 0 <= piece_index < len(piece_digests):
        raise ProtocolError(f"piece_index must be from 0 to {len(piece_digests) - 1}")

    idle_start_time = time.monotonic()
    route = find_home_route(title_id, descriptor["trackers"])
    session = TrackerSession(credential, descriptor["access_pass"], route)
    assignment = session.join_title(title_id, piece_index)
    is_expired = time.monotonic() - idle_start_time > MAX_IDLE_SECONDS
    if is_expired or (assignment.endpoint, assignment.key_fingerprint) != source:
        connection.close()
        connection = connect_to_source(assignment.endpoint, assignment.key_fingerprint)
    with contextlib.closing(connection):
        piece = fetch_from_source(
            connection,
            f"/v1/titles/{title_id}/pieces/{piece_index}",
            "Sowatch-Ticket " + base64.urlsafe_b64encode(assignment.ticket).decode().rstrip("="),
        )
    verify_digest(f"piece {piece_index}", piece, piece_digests[piece_index])
    session.release_lease()
    return assignment.source_id, piece


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("account_url")
    parser.add_argument("title_name")
    parser.add_argument("piece_index", type=int)
    parser.add_argument("output_file", type=Path)
    arguments = parser.parse_args()
    try:
        source_id, piece = fetch_piece(
            arguments.account_url, arguments.title_name, arguments.piece_index
        )
        arguments.output_file.write_bytes(piece)
    except (OSError, http.client.HTTPException, ProtocolError) as error:
        sys.exit(f"fetch_piece: {error}")
    print(f"Verified piece {arguments.piece_index}: {len(piece)} bytes from source {source_id}")


if __name__ == "__main__":
    main()
