"""viewer-15: closing a channel ends its read, also while the title's pass has expired.

Credentials last 120 s, and the account service is killed. Once a read has blocked for 5 s, another
thread closes its channel; the read must end within 2 s. With --control the server is killed
instead, so the read waits for a piece.
"""

from pathlib import Path

from harness.drivers import require_exit_status, start_driver
from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until
from topology import publish_title, start_cluster

MAX_DELAY_MS = 2_000


def check_read_ends():
    cluster = start_cluster(credential_seconds=120)
    publish_title(cluster, "film", 100_000)
    program = start_driver("application", "CloseBlockedRead", cluster.account.url, "film")
    wait_until(lambda: "ready" in program.read_output(), "open title")
    (cluster.servers[1] if IS_CONTROL else cluster.account).stop_process()
    Path("stopped").touch()
    require_exit_status(program, 240)
    delay_ms, exception_name = program.read_output().split()[-2:]
    return (
        int(delay_ms) <= MAX_DELAY_MS,
        f"the read threw {exception_name} {delay_ms} ms after close; expected at most "
        f"{MAX_DELAY_MS} ms",
    )


run_test(check_read_ends, seconds=130, cores=0.5)
