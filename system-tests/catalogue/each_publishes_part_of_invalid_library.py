"""catalogue-10: `publish --each` publishes a part of a library that has unreadable files, and lists
only the first of them.

Two of 600 files have mode 000, and the command runs without root's capability to override that.
Both must be listed, and no title may be published. With --control, the two are empty instead.
"""

from pathlib import Path

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import start_cluster

INVALID_PATHS = [Path("library/film-550"), Path("library/film-590")]


def check_catalogue():
    cluster = start_cluster(tracker_count=1, shard_count=1)
    for index in range(600):
        write_random_file(f"library/film-{index:03}", 1_000)
    for path in INVALID_PATHS:
        if IS_CONTROL:
            path.write_bytes(b"")
        else:
            path.chmod(0)
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"]
    result = cluster.run_sowatch("publish", "--each", "library", check=False, prefix=prefix)
    listed_count = sum(path.name in result.stderr for path in INVALID_PATHS)
    if listed_count == 0:
        raise SetupError("publish named none of the invalid files")
    title_count = len(cluster.list_titles())
    return (
        title_count == 0 and listed_count == 2,
        f"{title_count} titles published; {listed_count} of 2 invalid files listed",
    )


run_test(check_catalogue, seconds=12)
