"""clock-ahead: a server whose clock is so far ahead that it refuses every new access pass must not
look healthy.

Its clock is 2 hours ahead, as when a hardware clock in local time is read as UTC. Any of these
passes: the viewer plays, /readyz is not 200, or the server's log names the clock or the passes'
expiry.
With --control, the offset is 0. Requires gcc.
"""

import re
import time

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition, wait_until
from topology import SMALL_HEAP_OPTIONS, shift_wall_clock, start_tracker

CLOCK_OFFSET_S = 0 if IS_CONTROL else 7200
CREDENTIAL_SECONDS = 3600
DETECTION_TIMEOUT_S = 30


def is_fault_reported(server):
    return (
        not server.is_ready()
        or re.search(r"(?i)(WARN|ERROR).*(clock|expire)", server.read_log()) is not None
    )


def check_server():
    cluster = start_tracker(java_options=SMALL_HEAP_OPTIONS)
    account = cluster.start_account_service(credential_seconds=CREDENTIAL_SECONDS)
    content = write_random_file("film.mp4", 1_000_000)
    cluster.run_sowatch("publish", "film.mp4")
    server = cluster.add_server(1)
    shift_wall_clock(server, CLOCK_OFFSET_S)
    server.start_process()
    wait_until(server.is_alive, "the running server")
    if not poll_until(lambda: account.fetch_descriptor("film.mp4")[0] == 200, 90):
        require_condition(is_fault_reported(server), "no descriptor of film.mp4 within 90 s")
        return True, "the server reports the fault, and is in no descriptor"
    viewer = cluster.start_viewer("film.mp4")
    if viewer.read_file()[1] == content:
        return True, "the viewer plays"
    time.sleep(DETECTION_TIMEOUT_S)
    is_reported = is_fault_reported(server)
    figure = (
        f"watch: {viewer.read_last_log_line()}; reported after {DETECTION_TIMEOUT_S} s:"
        f" {is_reported}; exit status of `status`:"
        f" {cluster.run_sowatch('status', check=False).returncode}"
    )
    return is_reported, figure


run_test(check_server, seconds=60, cores=0.5)
