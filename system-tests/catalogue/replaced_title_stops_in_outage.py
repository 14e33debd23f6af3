"""catalogue-17: during a tracker outage, the account service cannot renew the pass of a viewer
whose title was replaced.

A viewer has a title open. The title is replaced, and all trackers stop 6 s later. The server and
the account service keep running, so the viewer must be able to finish after its first pass has
expired (`credential_seconds: 120`).
With --control, the second encode gets another name.
"""

import time

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, log_message
from topology import start_cluster


def check_playback_during_outage():
    cluster = start_cluster()
    cluster.start_server(1)
    cluster.start_account_service(credential_seconds=120)
    content = write_random_file("film", 5_000_000)
    write_random_file("second.bin", 4_000_000)
    cluster.run_sowatch("publish", "film", "--bitrate", 4)
    viewer = cluster.start_viewer("film")
    if viewer.read_range(0, 1_000, timeout_s=30)[1] != content[:1_000]:
        raise SetupError("film does not play before the outage")
    cluster.run_sowatch(
        "publish",
        "second.bin",
        "--name",
        "other" if IS_CONTROL else "film",
        "--replace",
        "--bitrate",
        4,
    )
    time.sleep(6)
    for tracker in cluster.trackers.values():
        tracker.stop_process()
    log_message(
        f"descriptor by name: {cluster.account.fetch_descriptor('film')[0]}; by name and id:"
        f" {cluster.account.fetch_descriptor('film', id=0)[0]}"
    )
    time.sleep(125)
    status, body = viewer.read_file(timeout_s=90)
    detail = "" if body == content else f": {body[:250]}"
    return body == content, f"a read 125 s into the outage has status {status}{detail}"


run_test(check_playback_during_outage, seconds=240)
