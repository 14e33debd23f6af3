"""Access passes and tickets, which are hexadecimal strings in a message."""

import hashlib
import hmac
import struct
import time
from pathlib import Path

from protocol.encoding import Block, Message, create_hex_codec, decode_base64url, encode_base64url

ActiveKey = tuple[int, bytes]
CELLS_PER_FRAME = 64
ACCESS_PASS_SECONDS = 3500
TICKET_FIELD_BYTES = 36
MAC_BYTES = 16
CONTENT_TAG_BYTES = 6
TICKET = Block(
    ("lease_id", "q"),
    ("subject", "q"),
    ("title_id", "i"),
    ("source_incarnation", "q"),
    ("expiry_ms", "q"),
    ("mac", create_hex_codec(MAC_BYTES)),
)
ACCESS_PASS = Block(
    ("key_id", "H"),
    ("viewer_id", "q"),
    ("title_id", "i"),
    ("expiry", "I"),
    ("mac", create_hex_codec(MAC_BYTES)),
)


def compute_hmac(key: bytes, message: bytes) -> bytes:
    return hmac.digest(key, message, hashlib.sha256)


def read_active_key(key_file: Path) -> ActiveKey:
    """Returns (key_id, master_secret) of the active key in a key ring file."""
    entries = dict(line.split("=", 1) for line in key_file.read_text().split() if "=" in line)
    key_id = int(entries["active"])
    return key_id, decode_base64url(entries[f"key.{key_id}"])


def issue_access_pass(
    active_key: ActiveKey,
    viewer_id: int,
    title_id: int,
    expiry: int | None = None,
    content_tag: bytes = b"",
) -> str:
    """Without a `content_tag`, it is an id pass. `expiry` is a Unix time."""
    key_id, master_secret = active_key
    expiry = int(time.time()) + ACCESS_PASS_SECONDS if expiry is None else expiry
    fields = struct.pack(">HqiI", key_id, viewer_id, title_id, expiry) + content_tag
    mac = compute_hmac(compute_hmac(master_secret, b"sowatch/1 access"), fields)
    return (fields + mac)[: ACCESS_PASS.layout.size].hex()


def decode_access_pass(access_pass: str) -> Message:
    """`mac` starts with the content tag, if there is one."""
    return ACCESS_PASS.unpack_fields(bytes.fromhex(access_pass))


def compute_ticket_subject(content_tag: bytes) -> int:
    """Returns the subject of the tickets for a content pass."""
    return int.from_bytes(b"\x80\x00" + content_tag, "big", signed=True)


def format_access_pass(access_pass: str) -> str:
    return encode_base64url(bytes.fromhex(access_pass))


def parse_access_pass(text: str) -> str:
    return decode_base64url(text).hex()


def encode_window(first_cell: int, cell_count: int) -> bytes:
    """Returns the window's bytes in a ticket's MAC input and text form. A whole slot has none."""
    return b"" if cell_count == CELLS_PER_FRAME else bytes([first_cell, cell_count])


def issue_ticket(
    ticket_key: bytes,
    lease_id: int,
    subject: int,
    title_id: int,
    source_incarnation: int,
    expiry_ms: int,
    first_cell: int = 0,
    cell_count: int = CELLS_PER_FRAME,
) -> str:
    """Returns the `ticket` of an assignment. Its MAC also covers the window."""
    fields = struct.pack(">qqiqq", lease_id, subject, title_id, source_incarnation, expiry_ms)
    return (
        fields
        + compute_hmac(ticket_key, fields + encode_window(first_cell, cell_count))[:MAC_BYTES]
    ).hex()


def decode_ticket(ticket: str) -> Message:
    return TICKET.unpack_fields(bytes.fromhex(ticket))


def is_ticket_authentic(ticket_key: bytes, assignment: Message) -> bool:
    ticket = bytes.fromhex(assignment["ticket"])
    window = encode_window(assignment["first_cell"], assignment["cell_count"])
    mac = compute_hmac(ticket_key, ticket[:TICKET_FIELD_BYTES] + window)[:MAC_BYTES]
    return mac == ticket[TICKET_FIELD_BYTES:]


def format_ticket(assignment: Message) -> str:
    """Returns the text form of the assignment's ticket, which includes the window."""
    ticket = bytes.fromhex(assignment["ticket"])
    window = encode_window(
        assignment.get("first_cell", 0), assignment.get("cell_count", CELLS_PER_FRAME)
    )
    return encode_base64url(ticket[:TICKET_FIELD_BYTES] + window + ticket[TICKET_FIELD_BYTES:])


def parse_ticket(text: str) -> Message:
    """Returns the assignment fields `ticket`, `lease_id`, `first_cell` and `cell_count` of a
    ticket's text form.
    """
    content = decode_base64url(text)
    first_cell, cell_count = content[TICKET_FIELD_BYTES:-MAC_BYTES] or (0, CELLS_PER_FRAME)
    ticket = (content[:TICKET_FIELD_BYTES] + content[-MAC_BYTES:]).hex()
    return {
        "ticket": ticket,
        "lease_id": decode_ticket(ticket)["lease_id"],
        "first_cell": first_cell,
        "cell_count": cell_count,
    }
