"""`watch` plays through an identity provider's outage, and answers 403 within 60 s of a revocation.

The outage outlasts the viewer's token, credential and pass. With --control, the subject is not
revoked, and the title must keep playing.
"""

import time
from pathlib import Path

from harness.cluster import Cluster
from harness.identity_provider import IdentityProvider
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition, wait_until

CREDENTIAL_SECONDS = 120
OUTAGE_SECONDS = 150
PIECE_BYTES = 2_000_000


def check_playback():
    provider = IdentityProvider()
    cluster = Cluster(shard_count=1)
    cluster.start_trackers(1)
    cluster.start_followers(1, credential_seconds=CREDENTIAL_SECONDS, login=provider.login)
    content = cluster.publish_title("film", 30 * PIECE_BYTES, "--bitrate", 4)

    def start_viewer():
        viewer = cluster.start_viewer("film", *provider.write_token("alice", validity_s=20))
        return viewer.url and viewer

    viewer = wait_until(start_viewer, "a viewer with the title")
    provider.stop_process()
    Path("alice.jwt").unlink()
    for offset in range(0, len(content), PIECE_BYTES):
        status, body = viewer.read_range(offset, 1_000, timeout_s=10)
        if body != content[offset:][:1_000]:
            return False, f"status {status} at offset {offset} in the outage"
        time.sleep(OUTAGE_SECONDS * PIECE_BYTES / len(content))
    require_condition(viewer.is_running(), "the viewer exited")

    start_s = time.monotonic()
    if not IS_CONTROL:
        cluster.run_sowatch("subject", "revoke", "alice", "--wait", 0)
    while (status := viewer.read_range(0, 1_000)[0]) == 206 and time.monotonic() < start_s + 60:
        time.sleep(0.2)
    elapsed_s = time.monotonic() - start_s
    return status == (206 if IS_CONTROL else 403), f"status {status} after {elapsed_s:.1f} s"


run_test(check_playback, seconds=210, cores=0.5)
