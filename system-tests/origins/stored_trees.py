"""Titles on an origin that have block hashes, published through the admin API."""

import hashlib
import random
import struct
from concurrent.futures import ThreadPoolExecutor

from harness.tracker import Tracker
from origin_catalogue import THREAD_COUNT, compute_manifest_digest, publish_titles

TREE_BYTES = 4_000
HEADER_BYTES = 200
PART_HASH_KIND = 3


def get_tree_path(name: str) -> str:
    return f"/v1/metadata/{compute_manifest_digest(name)}.tree"


def publish_titles_with_trees(tracker: Tracker, origin_url: str, names: list[str]) -> None:
    """The trees are pseudorandom bytes, since trackers do not parse them."""

    def store_tree(name: str) -> dict[str, object]:
        tree = random.Random(name).randbytes(TREE_BYTES)
        body = tree + hashlib.sha256(tree).digest()
        tracker.require_response("PUT", get_tree_path(name), body, headers={})
        header = struct.pack(">BQI", PART_HASH_KIND, 0, HEADER_BYTES) + tree[:HEADER_BYTES]
        return {"digest": hashlib.sha256(header).hexdigest(), "header_bytes": HEADER_BYTES}

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        roots = dict(zip(map(compute_manifest_digest, names), executor.map(store_tree, names)))
    publish_titles(tracker, origin_url, names)
    tracker.require_response("POST", "/v1/catalogue/registrations", {"titles": [], "trees": roots})
