"""forged-policy-reports: a server's credential must not be able to fill the control table.

A server reports 60,000 policy writes with wrong signatures, each to another subject. Their values
are those of the policy, or in the variant pending the opposite ones. The tracker must keep running,
and `policy discard` must end the warning. With --control, the server reports one write.
"""

import uuid
from pathlib import Path

from harness.http_client import send_json_request
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import log_message
from topology import create_cluster

REPORT_COUNT, REPORT_SIZE = 300, 200
SUBJECT_LENGTH = 1000


def create_write() -> dict[str, object]:
    return {
        "subject": f"server_only_isps/{uuid.uuid4().hex}".ljust(SUBJECT_LENGTH, "x"),
        "value": "true" if VARIANT == "pending" else "false",
        "version": 1,
        "founding_time_ms": 0,
        "first_founding_time_ms": 0,
        "signature": "forged",
    }


def check_tracker() -> tuple[bool, str]:
    cluster = create_cluster(shard_count=1)
    cluster.java_options["tracker"] = "-Xmx192m -XX:TieredStopAtLevel=1"
    tracker = cluster.start_trackers(1)[0]
    cluster.add_server(1)
    headers = {"Authorization": f"Bearer {Path('server-1.credential').read_text().strip()}"}
    for index in range(1 if IS_CONTROL else REPORT_COUNT):
        writes = [create_write() for _ in range(1 if IS_CONTROL else REPORT_SIZE)]
        status, _ = send_json_request(f"{tracker.url}/v1/policy/writes", "POST", writes, headers)
        if index % 50 == 0:
            log_message(f"report {index} got {status}")
        if status != 200:
            return False, f"report {index} got {status}; {tracker.read_last_log_line()}"
    discard = cluster.run_sowatch("policy", "discard", check=False)
    warnings = cluster.require_status()["warnings"]
    return (
        discard.returncode == 0 and not any("policy diff" in each for each in warnings),
        f"`policy discard` exited with {discard.returncode}; warnings: {warnings}",
    )


run_test(check_tracker, seconds=60, cores=2, variants=("pending",))
