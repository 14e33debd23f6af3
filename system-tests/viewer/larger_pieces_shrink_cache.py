"""viewer-9: opening a title with larger pieces evicts nothing from a cache below its limit.

A viewer with the default cache of 1,000 MB has watched 400 MB in pieces of 250 kB. It then opens a
title of 2 MB, with the default piece size, and reads nothing. With --control both titles have
pieces of 250 kB.
"""

import time
from pathlib import Path

from harness.player import read_body
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import publish_title, start_cluster

BYTE_COUNT = 400_000_000


def count_cached_bytes():
    return sum(path.stat().st_size for path in Path("viewer/cache").glob("*/[0-9]*"))


def check_cache_size():
    cluster = start_cluster()
    content = publish_title(cluster, "film", BYTE_COUNT, "--bitrate 4 --piece-bytes 250000")
    publish_title(
        cluster,
        "trailer",
        2_000_000,
        "--bitrate 4" + (" --piece-bytes 250000" if IS_CONTROL else ""),
    )
    viewer = cluster.start_viewer("film", name="viewer")
    is_equal = read_body(viewer, 0, BYTE_COUNT) == content
    viewer.stop_with_statistics()
    if not is_equal or count_cached_bytes() != BYTE_COUNT:
        raise SetupError(
            f"the cache has {count_cached_bytes()} bytes after the first title; expected "
            f"{BYTE_COUNT}"
        )
    viewer = cluster.start_viewer("trailer", name="viewer")
    time.sleep(3)
    viewer.stop_with_statistics()
    return (
        count_cached_bytes() >= BYTE_COUNT,
        f"the cache of 1,000 MB kept {count_cached_bytes() / 1e6:.0f} MB; expected "
        f"{BYTE_COUNT / 1e6:.0f} MB",
    )


run_test(check_cache_size, seconds=70)
