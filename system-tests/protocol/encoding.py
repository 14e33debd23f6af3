"""Field types, and the blocks and groups of Simple Binary Encoding."""

import base64
import socket
import struct
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

Message = dict[str, Any]
Endpoint = Sequence[Any]
Holding = Sequence[Any]
IPV4_MAPPED_PREFIX = bytes(10) + b"\xff\xff"
UINT64_MASK = (1 << 64) - 1


def encode_base64url(content: bytes) -> str:
    return base64.urlsafe_b64encode(content).decode().rstrip("=")


def decode_base64url(text: str) -> bytes:
    return base64.urlsafe_b64decode(text + "==")


def encode_address(address: str) -> bytes:
    if ":" in address:
        return socket.inet_pton(socket.AF_INET6, address)
    return IPV4_MAPPED_PREFIX + socket.inet_aton(address)


def decode_endpoint(address_bytes: bytes, port: int) -> Endpoint:
    if address_bytes.startswith(IPV4_MAPPED_PREFIX):
        return [socket.inet_ntoa(address_bytes[12:]), port]
    return [socket.inet_ntop(socket.AF_INET6, address_bytes), port]


def format_endpoint(endpoint: Endpoint) -> str:
    address, port = endpoint
    return f"[{address}]:{port}" if ":" in address else f"{address}:{port}"


def parse_endpoint(text: str) -> Endpoint:
    address, _, port = text.rpartition(":")
    return decode_endpoint(encode_address(address.strip("[]")), int(port))


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def encode_holdings(holdings: Iterable[Holding]) -> bytes:
    """`holdings` is a list of (scope, bounds), where bounds alternates range starts and ends."""
    values = []
    for scope, bounds in holdings:
        values += [scope, len(bounds) // 2]
        values += [bound - previous for previous, bound in zip([0, *bounds], bounds)]
    encoded = b"".join(map(encode_varint, values))
    return struct.pack(">H", len(encoded)) + encoded


def decode_holdings(encoded: bytes) -> list[Holding]:
    """`encoded` excludes the u16 length."""
    values, value, shift = [], 0, 0
    for byte in encoded:
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            values.append(value)
            value, shift = 0, 0
    holdings: list[Holding] = []
    remaining = iter(values)
    for scope in remaining:
        bounds: list[int] = []
        for _ in range(2 * next(remaining)):
            bounds.append((bounds[-1] if bounds else 0) + next(remaining))
        holdings.append([scope, bounds])
    return holdings


class Codec(NamedTuple):
    """Converts a value to and from one struct item. Any other field type is a struct format."""

    layout: str
    encode_value: Callable[[Any], Any]
    decode_value: Callable[[Any], Any]


def create_enum_codec(names: Sequence[str]) -> Codec:
    return Codec(
        "B",
        lambda value: value if isinstance(value, int) else names.index(value),
        names.__getitem__,
    )


def create_hex_codec(byte_count: int) -> Codec:
    return Codec(f"{byte_count}s", bytes.fromhex, bytes.hex)


class Block:
    """The fixed fields of a message or a group entry. Each field is (name, type) or (name, type,
    default). The fields beyond `version_0_size` bytes were added in schema version 1, and are read
    as their defaults if the block ends before them.
    """

    def __init__(self, *fields: tuple[Any, ...], version_0_size: int | None = None) -> None:
        self.names = [field[0] for field in fields]
        self.codecs = {field[0]: field[1] for field in fields if isinstance(field[1], Codec)}
        self.defaults = {field[0]: field[2] for field in fields if len(field) == 3}
        self.layout = struct.Struct(
            ">" + "".join(getattr(field[1], "layout", field[1]) for field in fields)
        )
        self.version_0_size = self.layout.size if version_0_size is None else version_0_size

    def pack_fields(self, fields: Message) -> bytes:
        items = {**self.defaults, **fields}
        for name, codec in self.codecs.items():
            items[name] = codec.encode_value(items[name])
        return self.layout.pack(*[items[name] for name in self.names])

    def unpack_fields(self, content: bytes) -> Message:
        length = len(content)
        if self.version_0_size <= length < self.layout.size:
            zero_fields = self.unpack_fields(bytes(self.layout.size))
            content += self.pack_fields({**zero_fields, **self.defaults})[length:]
        fields = dict(zip(self.names, self.layout.unpack_from(content)))
        for name, codec in self.codecs.items():
            fields[name] = codec.decode_value(fields[name])
        return fields


def encode_group(block: Block, entries: Sequence[Message]) -> bytes:
    return bytes([block.layout.size, len(entries)]) + b"".join(map(block.pack_fields, entries))


def encode_rows(block: Block, rows: Iterable[Sequence[Any]]) -> bytes:
    """Encodes a group whose entries are sequences of values in field order."""
    return encode_group(block, [dict(zip(block.names, row)) for row in rows])


def encode_optional(block: Block, entry: Message | None) -> bytes:
    """Encodes a group of 0 or 1 entries. The caller appends the entry's nested groups."""
    return encode_group(block, [entry] if entry else [])


class MessageReader:
    """Reads the blocks and groups of one Simple Binary Encoding message, and skips unknown fixed
    bytes.
    """

    def __init__(self, plaintext: bytes) -> None:
        self.plaintext = plaintext
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        if self.offset + length > len(self.plaintext):
            raise ValueError(
                f"expected {length} bytes at offset {self.offset}, but plaintext has "
                f"{len(self.plaintext)} bytes"
            )
        start, end = self.offset, self.offset + length
        self.offset = end
        return self.plaintext[start:end]

    def read_group(self, block: Block, is_omissible: bool = False) -> list[Message]:
        """`is_omissible` allows the plaintext to end before the group. Zero padding decodes as an
        empty group.
        """
        if is_omissible and len(self.plaintext) - self.offset < 2:
            return []
        length, entry_count = self.read_bytes(2)
        return [block.unpack_fields(self.read_bytes(length)) for _ in range(entry_count)]

    def read_rows(self, block: Block) -> list[list[Any]]:
        return [list(entry.values()) for entry in self.read_group(block)]

    def read_optional(self, block: Block, is_omissible: bool = False) -> Message | None:
        """Returns the only entry, or None. The caller reads the entry's nested groups next."""
        entries = self.read_group(block, is_omissible)
        if len(entries) > 1:
            raise ValueError(
                f"expected at most 1 entry with fields {block.names}, got {len(entries)}"
            )
        return entries[0] if entries else None

    def read_holdings(self) -> list[Holding]:
        return decode_holdings(self.read_bytes(int.from_bytes(self.read_bytes(2), "big")))
