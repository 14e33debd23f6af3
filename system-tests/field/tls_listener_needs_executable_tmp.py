"""field-4: the secured roles must start with only JDK 25 and Bash, also where the temporary
directory is mounted noexec.

With --control it is an ordinary tmpfs.
"""

from pathlib import Path

from harness.cluster import CERTIFICATE_FILE, TLS_KEY_FILE
from harness.disks import mount_tmpfs
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until
from topology import start_tracker


def wait_for_start(service):
    """Returns whether the process answers within 40 s."""
    poll_until(lambda: not service.is_running() or service.is_alive(), 40, 0.5)
    if service.is_alive():
        return True
    errors = [line for line in service.read_log().splitlines() if "Error" in line]
    log_message(f"{service.name} does not answer; exit status {service.popen.poll()}: {errors[:1]}")
    return False


def check_starts():
    cluster = start_tracker(uses_tls=True)
    cluster.trackers[1].stop_process()
    server = cluster.add_server(
        1, health_tls={"certificate_file": CERTIFICATE_FILE, "key_file": TLS_KEY_FILE}
    )
    server.install_file(TLS_KEY_FILE)
    services = [cluster.trackers[1], server, cluster.add_account_service()]
    mount_tmpfs("temporary", 64, "exec" if IS_CONTROL else "noexec")
    for service in services:
        service.java_options += f" -Djava.io.tmpdir={Path('temporary').resolve()}"
        service.start_process()
    started_count = sum(map(wait_for_start, services))
    return started_count == 3, f"{started_count} of 3 roles started"


run_test(check_starts, seconds=25)
