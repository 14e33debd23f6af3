"""repair-needs-second-copy: a server with `copied_titles` replaces a damaged copy, and leaves
256 MiB of the disk free (docs/delivery.md: Distribute titles).

Server 2 has copied a title of 60 MB, and has 300 MiB free, as after it has filled its disk with
copies. One byte of its file then changes. Server 1 has an intact file. With --control, server 2 has
400 MiB free.
"""

from pathlib import Path

from harness.cluster import Cluster
from harness.disks import mount_tmpfs
from harness.script import IS_CONTROL, run_test
from harness.server import Server
from harness.waiting import poll_until, wait_until

TITLE_BYTES = 60_000_000
FREE_MIB = 400 if IS_CONTROL else 300
TIMEOUT_S = 45


def read_metric(server: Server, name: str) -> float:
    return server.fetch_metrics()[f"sowatch_server_{name}"]


def check_repair() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1)
    cluster.start_trackers(1)
    cluster.start_server(1)
    content = cluster.publish_title("film", TITLE_BYTES, "--bitrate", 4)
    mount_tmpfs("content-2", FREE_MIB + (TITLE_BYTES >> 20))
    copier = cluster.start_server(2, copied_titles=["*"])
    wait_until(lambda: read_metric(copier, "titles") == 1, "the copy")

    (title_file,) = Path("content-2").glob("*.title")
    with title_file.open("r+b") as stream:
        stream.seek(-1, 2)
        stream.write(bytes([content[-1] ^ 1]))
    is_repaired = poll_until(lambda: copier.has_title_file(content), TIMEOUT_S, 1)
    return is_repaired, (
        f"repaired within {TIMEOUT_S} s: {is_repaired}; the server logs"
        f" {copier.read_last_log_line()}"
    )


run_test(check_repair, seconds=70, cores=1)
