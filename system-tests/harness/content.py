"""Pseudorandom content, and registrations of titles that have none."""

import hashlib
import random
from pathlib import Path
from typing import Any


def write_random_file(path: Path | str, byte_count: int, seed: object = None) -> bytes:
    """Returns the content, which is seeded by `seed`, or else by `path`."""
    generator = random.Random(seed if isinstance(seed, int) else str(seed or path))
    chunk_bytes = 1 << 24
    content = b"".join(
        generator.randbytes(min(chunk_bytes, byte_count - offset))
        for offset in range(0, byte_count, chunk_bytes)
    )
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(content)
    return content


def create_registration(name: str, version: str = "", **fields: int) -> dict[str, Any]:
    """Returns a body for POST /v1/titles. Another `version` gives another manifest digest."""
    return {
        "name": name,
        "manifest_digest": hashlib.sha256((name + version).encode()).hexdigest(),
        "byte_count": 8 << 20,
        "piece_bytes": 2 << 20,
        "piece_duration_ms": 3200,
        **fields,
    }


def list_title_files(content_directory: Path | str) -> list[str]:
    return sorted(path.name for path in Path(content_directory).glob("*.title"))
