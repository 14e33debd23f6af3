"""viewer-6: the manifests of the titles that a viewer has opened do not exhaust its heap.

A Java program with a 256 MB heap and a cache of 20 pieces opens 160 titles in turn, and reads 10
pieces of each. Each manifest has 1.9 MB, as for 15 GB of renditions in pieces of 250 kB; the titles
here have as many, smaller pieces. With --control it opens two titles alternately, as often.
"""

from pathlib import Path

from harness.content import write_random_file
from harness.drivers import require_exit_status, start_driver
from harness.script import IS_CONTROL, run_test
from topology import start_cluster

TITLE_COUNT = 160
PIECE_COUNT = 60_000
PIECE_BYTES = 20


def check_heap_is_bounded():
    cluster = start_cluster()
    for index in range(TITLE_COUNT):
        write_random_file(f"library/{index}", PIECE_COUNT * PIECE_BYTES, index)
    cluster.run_sowatch(
        "publish", "--each", "library", "--bitrate", "0.01", "--piece-bytes", PIECE_BYTES
    )
    names = [str(index % 2 if IS_CONTROL else index) for index in range(TITLE_COUNT)]
    for name in set(names):
        cluster.account.wait_for_descriptor(name, 1)
    java_options = "-Xmx256m -XX:+ExitOnOutOfMemoryError"
    program = start_driver(
        "application", "BrowseTitles", cluster.account.url, *names, java_options=java_options
    )
    exit_status = require_exit_status(program, 200, (0, 3))
    lines = program.read_output().splitlines()
    print(*lines[:1], *lines[-2:], sep="\n")
    unused_manifests = [
        path
        for path in Path("state/cache").glob("*/manifest")
        if not any(path.parent.glob("[0-9]*"))
    ]
    return exit_status == 0, (
        f"the program exited with {exit_status} after "
        f"{sum(line.startswith('open') for line in lines)} of {TITLE_COUNT} opens; manifests "
        f"without a piece occupy {sum(path.stat().st_size for path in unused_manifests) / 1e6:.0f} "
        "MB of disk"
    )


run_test(check_heap_is_bounded, seconds=150)
