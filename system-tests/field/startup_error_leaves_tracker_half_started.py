"""field-1: a tracker that gets a JVM Error during its start must exit, so that its supervisor
restarts it, or recover.

One of three TLS trackers is restarted while its temporary directory is full. The space is freed at
once, and the script restarts the tracker whenever it exits. With --control the temporary directory
is never full.
"""

import signal
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.disks import mount_tmpfs
from harness.script import IS_CONTROL, run_test
from harness.tracker import Tracker
from harness.waiting import log_message, wait_until


def restart_tracker(tracker):
    tracker.stop_process(signal.SIGTERM)
    tracker.log_file.write_text("")
    if not IS_CONTROL:
        with open("temporary/filler", "wb", buffering=0) as filler:
            filler.write(bytes(64 << 20))
    tracker.start_process()
    wait_until(
        lambda: not tracker.is_running()
        or tracker.is_alive()
        or 'thread "main"' in tracker.read_log(),
        f"start or failure of {tracker.name}",
    )
    Path("temporary/filler").unlink(missing_ok=True)
    errors = [line[:120] for line in tracker.read_log().splitlines() if 'thread "main"' in line]
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline and not tracker.is_alive():
        if not tracker.is_running():
            tracker.start_process()
        time.sleep(1)
    time.sleep(5)
    log_message(f"{tracker.name} restarted: errors {errors}; /health answers: {tracker.is_alive()}")


def check_restart():
    mount_tmpfs("temporary", 64)
    java_options = f"{Tracker.java_options} -Djava.io.tmpdir={Path('temporary').resolve()}"
    cluster = Cluster(uses_tls=True, java_options={"tracker": java_options})
    tracker = cluster.start_trackers()[0]
    restart_tracker(tracker)
    cluster.print_status()
    is_hung = tracker.is_running() and not tracker.is_alive()
    figure = (
        f"{int(is_hung)} of 1 restarted trackers keeps running without an admin API, 30 s after"
        " the space was freed"
    )
    return not is_hung, figure


run_test(check_restart, seconds=40)
