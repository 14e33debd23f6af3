"""volume-root: `publish --each` must publish a library that is the root of an ext4 volume, and so
has `lost+found`.

The command already skips Thumbs.db and desktop.ini, and has no option to exclude an entry.
With --control, the library has no such directory.
"""

import json
from pathlib import Path

from harness.content import write_random_file
from harness.processes import describe_result
from harness.script import IS_CONTROL, run_test
from topology import SMALL_HEAP_OPTIONS, start_tracker

TITLE_NAMES = ["episode-1.mp4", "episode-2.mp4"]


def check_library():
    cluster = start_tracker(java_options=SMALL_HEAP_OPTIONS)
    for name in TITLE_NAMES:
        write_random_file(f"library/{name}", 100_000)
    if not IS_CONTROL:
        Path("library/lost+found").mkdir(0o700)
    result = cluster.run_sowatch("publish", "--each", "library", check=False)
    names = sorted(
        row["name"] for row in json.loads(cluster.run_sowatch("title", "list", "--json").stdout)
    )
    figure = (
        f"{describe_result(result)}; the titles {names}; expected: exit status 0, and the"
        f" titles {TITLE_NAMES}"
    )
    return result.returncode == 0 and names == TITLE_NAMES, figure


run_test(check_library, seconds=12)
