"""decomposed-name: a title whose file name has decomposed accents (NFD) must be found by the name
that a keyboard types (NFC).

Files that were named on macOS often keep NFD on Linux. `title list` shows both forms alike.
With --control, the file name is in NFC.
"""

import unicodedata

from harness.content import write_random_file
from harness.processes import describe_result
from harness.script import IS_CONTROL, run_test
from topology import SMALL_HEAP_OPTIONS, publish_path, start_cluster

TYPED_NAME = unicodedata.normalize("NFC", "Cr\u00e8me br\u00fbl\u00e9e.mp4")
FILE_NAME = TYPED_NAME if IS_CONTROL else unicodedata.normalize("NFD", TYPED_NAME)


def check_name():
    cluster = start_cluster(java_options=SMALL_HEAP_OPTIONS)
    content = write_random_file(FILE_NAME, 100_000)
    publish_path(cluster, FILE_NAME)
    cluster.run_sowatch("title", "list")
    viewer = cluster.start_viewer(TYPED_NAME)
    is_played = viewer.read_file()[1] == content
    withdrawal = cluster.run_sowatch("policy", "withdraw-title", TYPED_NAME, check=False)
    outcome = "played" if is_played else viewer.read_last_log_line()
    return (
        is_played and withdrawal.returncode == 0,
        f"watch: {outcome}; withdraw-title: {describe_result(withdrawal)}",
    )


run_test(check_name, seconds=20)
