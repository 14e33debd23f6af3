"""viewer-12: without trackers, a repeated read with a short timeout gets its piece.

A Java program sets a read timeout of 500 ms, and repeats each read that times out, as docs/sdk.md
allows. The tracker is killed, and the server is idle. The program must read a title of 10 MB within
60 s. With --control the timeout is 1,500 ms.
"""

from pathlib import Path

from harness.drivers import require_exit_status, start_driver
from harness.script import IS_CONTROL, run_test
from topology import publish_title, start_cluster

READ_TIMEOUT_MS = 1_500 if IS_CONTROL else 500


def check_repeated_reads():
    cluster = start_cluster()
    content = publish_title(cluster, "film", 10_000_000)
    cluster.trackers[1].stop_process()
    arguments = [cluster.account.url, "film", READ_TIMEOUT_MS, 60, "copy"]
    program = start_driver("application", "RepeatReads", *arguments)
    require_exit_status(program, 120)
    received = Path("copy").read_bytes()
    return (
        received == content,
        f"{program.read_output().strip()}; read {len(received)} bytes; expected {len(content)}",
    )


run_test(check_repeated_reads, seconds=30)
