"""viewer-4: playback resumes within 20 s of the account service's return.

Credentials last 120 s. The account service is killed before the first renewal, and is back 3 s
before the passes of 16 SDK viewers expire. Each viewer reads a cached piece every 100 ms. With
--control it is back 50 s before the expiry.
"""

import time

from harness.drivers import require_exit_status, start_driver
from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until
from topology import publish_title, start_cluster

VIEWER_COUNT = 16
CREDENTIAL_SECONDS = 120
MAX_RESUME_S = 20 + 2  # The promise, and a margin for the requests.


def check_resume_time():
    cluster = start_cluster(credential_seconds=CREDENTIAL_SECONDS)
    publish_title(cluster, "film", 100_000)
    program = start_driver(
        "readers", "ReportStalls", cluster.account.url, "film", VIEWER_COUNT, 190
    )
    wait_until(lambda: "ready" in program.read_output(), "open titles")
    expiry_time = int(program.read_output().split()[1]) / 1000 + CREDENTIAL_SECONDS
    cluster.account.stop_process()
    time.sleep(expiry_time - (50 if IS_CONTROL else 3) - time.time())
    cluster.account.start_process()
    cluster.account.wait_until_ready()
    cluster.account.wait_for_descriptor("film", 1, cluster.account.fetch_credential())
    return_time = time.time()
    print(
        f"the account service issued a descriptor {return_time - expiry_time:+.1f} s from the "
        "expiry"
    )
    require_exit_status(program, 200)
    stalls = [
        line.split() for line in program.read_output().splitlines() if line.startswith("stall")
    ]
    resume_times_s = sorted(round(int(end_ms) / 1000 - return_time, 1) for _, _, end_ms in stalls)
    late_count = sum(time_s > MAX_RESUME_S for time_s in resume_times_s)
    print(f"stalls ended at {resume_times_s} s after the return")
    return (
        late_count == 0,
        f"{late_count} of {VIEWER_COUNT} viewers resumed more than {MAX_RESUME_S} s after the "
        "return; expected 0",
    )


run_test(check_resume_time, seconds=210, cores=0.5)
