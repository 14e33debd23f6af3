"""viewer-8: interrupting `ViewerBuilder.start` leaves the intact pieces of the cache.

The cache has 150 pieces. A Java program starts a viewer on it, and interrupts that thread once the
new credential is stored, while the cache is being hashed. With --control there is no interrupt.
"""

from pathlib import Path

from harness.drivers import require_exit_status, start_driver
from harness.player import read_body
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import publish_title, start_cluster

PIECE_COUNT = 150


def count_cached_pieces():
    return len(list(Path("viewer/cache").glob("*/[0-9]*")))


def check_cache_survives():
    cluster = start_cluster()
    content = publish_title(cluster, "film", PIECE_COUNT * 2_000_000)
    viewer = cluster.start_viewer("film", name="viewer")
    is_equal = read_body(viewer, 0, len(content)) == content
    viewer.stop_with_statistics()
    if not is_equal or count_cached_pieces() != PIECE_COUNT:
        raise SetupError(
            f"the cache has {count_cached_pieces()} pieces before the start; expected {PIECE_COUNT}"
        )
    arguments = [cluster.account.url, "viewer", not IS_CONTROL]
    program = start_driver("application", "InterruptStart", *arguments)
    require_exit_status(program, 120)
    print(program.read_output(), end="")
    return (
        count_cached_pieces() == PIECE_COUNT,
        f"the cache kept {count_cached_pieces()} pieces; expected {PIECE_COUNT}",
    )


run_test(check_cache_survives, seconds=50)
