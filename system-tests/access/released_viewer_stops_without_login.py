"""released-viewer-withdrawal: a viewer of the latest release stops, also with a rejected token.

The viewers reach the account service and the origin, but no tracker. Their tokens have expired, or
are no longer tokens. Two of them watch a title that is withdrawn, and two are revoked. With
--control, the tokens stay valid.
"""

import time
from pathlib import Path

from harness.builds import LATEST_RELEASE
from harness.content import write_random_file
from harness.network import set_firewall
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from origins.hosts import ROOT, Nginx
from topology import start_cluster

VIEWER_ADDRESS = "127.0.1.1"
TITLE_BYTES, READ_BYTES = 60_000_000, 100_000
STOP_SECONDS, MARGIN_SECONDS = 60, 20
EXPECTED_STATUSES = {"withdrawn": 410, "revoked": 403}


def check_viewers() -> tuple[bool, str]:
    cluster, provider = start_cluster(tracker_count=1, server_count=0)
    origin = Nginx("127.0.30.1")
    for title in EXPECTED_STATUSES:
        write_random_file(ROOT / title, TITLE_BYTES, title)
        cluster.run_sowatch("publish", f"{origin.url}/{title}", "--bitrate", 1)
    # Descriptors now have a revocation_version.
    cluster.run_sowatch("subject", "revoke", "other")
    set_firewall(f"ip saddr {VIEWER_ADDRESS} meta l4proto udp drop")
    viewers = {}
    for title in EXPECTED_STATUSES:
        for fault in ("expired", "invalid"):
            subject = f"{title}-{fault}"
            options = ["--local-address", VIEWER_ADDRESS, *provider.write_token(subject)]
            viewer = viewers[title, subject] = cluster.start_viewer(
                title, *options, build=LATEST_RELEASE
            )
            require_condition(viewer.read_range(0, READ_BYTES)[0] == 206, f"{subject} cannot play")
            if not IS_CONTROL:
                token = provider.issue_token(subject, -60) if fault == "expired" else "signed-out"
                Path(f"{subject}.jwt").write_text(token)
    cluster.run_sowatch("policy", "withdraw-title", "withdrawn")
    for fault in ("expired", "invalid"):
        cluster.run_sowatch("subject", "revoke", f"revoked-{fault}")
    time.sleep(STOP_SECONDS + MARGIN_SECONDS)
    # These bytes are beyond the prefetched range, so they are not in the cache.
    statuses = {
        key: viewer.read_range(TITLE_BYTES - READ_BYTES, READ_BYTES, timeout_s=20)[0]
        for key, viewer in viewers.items()
    }
    is_stopped = all(status == EXPECTED_STATUSES[title] for (title, _), status in statuses.items())
    return is_stopped, f"the players' statuses: {statuses}"


run_test(check_viewers, seconds=180, cores=1)
