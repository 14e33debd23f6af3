"""guards-3: the runbook's certificate renewal works on trackers set up by docs/deployment.md.

Without admin.trust_file, a tracker's trust file is its certificate_file, tls.pem.
1. The script appends the new certificate to every copy of tls.pem, and restarts every reader. A
   tracker must start. If it does not, the script undoes the change on that tracker, as an operator
   would.
2. It replaces the pair on tracker 1, and a map is pushed during that restart. `sowatch status` must
   then exit with 0, so that the rolling restart can go on, and tracker 1 must take a map push. With
   --control, or once deploy/config/tracker.yaml or docs/runbook.md names admin.trust_file, the
   trackers have a separate trust file.
"""

import shutil
import signal
import time
from pathlib import Path

from harness.builds import BUILD
from harness.cluster import CERTIFICATE_FILE, TLS_KEY_FILE
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until, wait_until
from topology import are_trackers_ready, create_cluster

HAS_TRUST_FILE = (
    IS_CONTROL
    or "trust_file" in (BUILD.directory / "deploy/config/tracker.yaml").read_text()
    or "admin.trust_file" in (BUILD.directory / "docs/runbook.md").read_text()
)
STATUS_TIMEOUT_S = 60


def is_status_healthy(cluster):
    return cluster.run_sowatch("status", check=False).returncode == 0


def push_map(cluster, seed, tracker, check=True):
    cluster.run_sowatch("map", "generate", ".", "--groups", 10, "--seed", seed)
    return cluster.run_sowatch(
        "map", "push", "network-map.json", "cost-map.json", "--yes", trackers=[tracker], check=check
    )


def check_rolling_restart():
    cluster = create_cluster()
    trackers = list(cluster.trackers.values())
    trust_file_name = "trust.pem" if HAS_TRUST_FILE else CERTIFICATE_FILE
    for tracker in trackers if HAS_TRUST_FILE else ():
        tracker.install_file(CERTIFICATE_FILE, trust_file_name)
        tracker.config["admin"]["trust_file"] = trust_file_name
    cluster.found_cluster()
    cluster.start_followers(0)
    hosts = ",".join(tracker.address for tracker in trackers)
    cluster.run_sowatch("keys", "certificate", "new.pem", "new.key", "--host", hosts)
    shutil.copy(CERTIFICATE_FILE, "old.pem")
    Path(CERTIFICATE_FILE).write_text(Path("old.pem").read_text() + Path("new.pem").read_text())
    cluster.account.install_file(CERTIFICATE_FILE)
    for tracker in trackers:
        tracker.install_file(CERTIFICATE_FILE, trust_file_name)
    failed_start_count = 0
    for service in [cluster.account, *trackers]:
        service.stop_process(signal.SIGTERM)
        service.start_process()
        wait_until(
            lambda: not service.is_running() or are_trackers_ready(cluster),
            f"the start of {service.name}",
        )
        if not service.is_running():
            log_message(f"{service.name} did not start: {service.read_last_log_line()}")
            failed_start_count += 1
            service.install_file("old.pem", CERTIFICATE_FILE)
            service.start_process()
        wait_until(lambda: is_status_healthy(cluster), "a healthy status", STATUS_TIMEOUT_S)

    first_tracker = trackers[0]
    first_tracker.install_file("new.pem", CERTIFICATE_FILE)
    first_tracker.install_file("new.key", TLS_KEY_FILE)
    first_tracker.stop_process(signal.SIGTERM)
    push_map(cluster, 1, trackers[1])
    first_tracker.start_process()
    wait_until(first_tracker.fetch_metrics, "the start of tracker 1")
    time.sleep(10)  # A tracker reports a missing map version only after 5 s.
    poll_until(lambda: is_status_healthy(cluster), STATUS_TIMEOUT_S)
    status = cluster.run_sowatch("status", check=False)
    push = push_map(cluster, 2, first_tracker, check=False)
    print(status.stdout, push.stderr[-400:], sep="\n")
    return (
        failed_start_count == 0 and status.returncode == 0 and push.returncode == 0,
        f"{failed_start_count} of 3 trackers did not start with the appended certificate; with the "
        f"new pair on tracker 1, `sowatch status` exits with {status.returncode} for "
        f"{STATUS_TIMEOUT_S} s and a map push through it with {push.returncode}; expected 0, 0 and "
        "0",
    )


run_test(check_rolling_restart, seconds=180)
