"""Credentials, and the encrypted datagrams that they seal and open."""

import os
import struct

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from protocol.encoding import Message, decode_base64url, encode_address, encode_base64url
from protocol.grants import ActiveKey, compute_hmac
from protocol.messages import (
    CADENCE_EXTRA_ASSIGNMENT_COUNT,
    MAX_ASSIGNMENT_COUNT,
    RELAYS_CAPABILITY,
    TEMPLATES,
    decode_message,
    encode_message,
    require_kind,
)

ROLE_VIEWER, ROLE_SERVER, ROLE_OPERATOR, ROLE_ACCOUNT_SERVICE = range(4)
ACCOUNT_KEY_ID_FLAG = 0x8000
CREDENTIAL_PREFIX = "sowatch1."
TO_TRACKER_PREFIX = b"\x02\x01"
TO_CLIENT_PREFIX = b"\x02\x02"
REPLY_HEADER_BYTES = 10
SESSION_KEY_BYTES = 32
NONCE_BYTES = 12
TAG_BYTES = 16
TOKEN_HEADER = struct.Struct(">qIHBB")


def compute_min_datagram_length(exchange: Message) -> int:
    if exchange["purpose"] == "AUDIT":
        return 324
    demand = exchange.get("demand")
    assignment_count: int = demand["slot_count"] if demand else 0
    if demand and demand.get("cadence"):
        assignment_count = min(
            MAX_ASSIGNMENT_COUNT, assignment_count + CADENCE_EXTRA_ASSIGNMENT_COUNT
        )
    allows_relays = demand and exchange.get("capabilities", 0) & RELAYS_CAPABILITY
    return 124 + 48 * assignment_count + (44 if allows_relays else 0)


def derive_session_key(master_secret: bytes, token: bytes) -> bytes:
    _, _, key_id, role, _ = TOKEN_HEADER.unpack_from(token)
    is_account_key = key_id & ACCOUNT_KEY_ID_FLAG or role == ROLE_ACCOUNT_SERVICE
    label = b"sowatch/1 account" if is_account_key else b"sowatch/1 session"
    return compute_hmac(compute_hmac(master_secret, label), token)


class Credential:
    """A token and its session key. `address` is the attested address, or None. `role` overrides
    `is_server`.
    """

    def __init__(
        self,
        active_key: ActiveKey,
        peer_id: int,
        is_server: bool,
        address: str | None,
        expiry: int = 2_000_000_000,
        role: int | None = None,
        is_account_issued: bool = False,
    ) -> None:
        key_id, master_secret = active_key
        if role is None:
            role = ROLE_SERVER if is_server else ROLE_VIEWER
        if is_account_issued:
            key_id |= ACCOUNT_KEY_ID_FLAG
        address_bytes = encode_address(address) if address else b""
        token = TOKEN_HEADER.pack(peer_id, expiry, key_id, role, len(address_bytes)) + address_bytes
        self.set_keys(token, derive_session_key(master_secret, token))

    @classmethod
    def derive_from_request(cls, active_key: ActiveKey, datagram: bytes) -> "Credential":
        """Returns the credential whose token is in `datagram`, a message to a tracker."""
        content = datagram.removeprefix(TO_TRACKER_PREFIX)
        token = content[: TOKEN_HEADER.size + TOKEN_HEADER.unpack_from(content)[-1]]
        credential = cls.__new__(cls)
        credential.set_keys(token, derive_session_key(active_key[1], token))
        return credential

    @classmethod
    def parse_text(cls, text: str) -> "Credential":
        content = decode_base64url(text.strip().removeprefix(CREDENTIAL_PREFIX))
        credential = cls.__new__(cls)
        credential.set_keys(content[:-SESSION_KEY_BYTES], content[-SESSION_KEY_BYTES:])
        return credential

    def set_keys(self, token: bytes, session_key: bytes) -> None:
        self.token, self.session_key = token, session_key
        self.peer_id: int = TOKEN_HEADER.unpack_from(token)[0]
        self.cipher = AESGCM(session_key[:16])
        self.ticket_key = session_key[16:]

    def format_text(self) -> str:
        return CREDENTIAL_PREFIX + encode_base64url(self.token + self.session_key)

    def seal_plaintext(
        self,
        plaintext: bytes,
        nonce: bytes | None = None,
        min_datagram_length: int = 0,
        is_to_client: bool = False,
    ) -> bytes:
        header = (
            TO_CLIENT_PREFIX + struct.pack(">q", self.peer_id)
            if is_to_client
            else TO_TRACKER_PREFIX + self.token
        )
        nonce = nonce or os.urandom(NONCE_BYTES)
        padded = plaintext.ljust(min_datagram_length - len(header) - NONCE_BYTES - TAG_BYTES, b"\0")
        return header + nonce + self.cipher.encrypt(nonce, padded, header)

    def seal_message(self, kind: str, message: Message, nonce: bytes | None = None) -> bytes:
        """`kind` is a key of TEMPLATES, and determines the direction."""
        min_length = compute_min_datagram_length(message) if kind == "exchange" else 0
        return self.seal_plaintext(
            encode_message(kind, message), nonce, min_length, TEMPLATES[kind].is_to_client
        )

    def seal_exchange(self, exchange: Message, nonce: bytes | None = None) -> bytes:
        return self.seal_message("exchange", exchange, nonce)

    def open_message(self, datagram: bytes) -> tuple[str, Message]:
        """Returns (kind, message) for a datagram in either direction."""
        if not datagram.startswith((TO_CLIENT_PREFIX, TO_TRACKER_PREFIX)):
            raise ValueError(
                f"expected version and direction 0201 or 0202, got {datagram[:2].hex()}"
            )
        nonce_offset = (
            REPLY_HEADER_BYTES
            if datagram.startswith(TO_CLIENT_PREFIX)
            else len(TO_TRACKER_PREFIX + self.token)
        )
        ciphertext_offset = nonce_offset + NONCE_BYTES
        return decode_message(
            self.cipher.decrypt(
                datagram[nonce_offset:ciphertext_offset],
                datagram[ciphertext_offset:],
                datagram[:nonce_offset],
            )
        )

    def open_reply(self, datagram: bytes) -> Message:
        return require_kind("reply", *self.open_message(datagram))


def read_recipient_id(datagram: bytes) -> int:
    return int.from_bytes(datagram[2:REPLY_HEADER_BYTES], "big", signed=True)
