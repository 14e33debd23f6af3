"""late-old-tracker: a tracker of the previous release must not acknowledge a write that the
upgraded cluster then ignores.

Tracker 3 is down during the upgrade, so the operator replaces and removes it, as `status` advises.
After the upgrade its machine boots with the previous release, and its URL is still among the
operator's. In the variant `joined`, a new tracker of the previous release is added instead. The
operator withdraws one title, and undoes the withdrawal of another. 61 s later the server must
refuse the first, and the second must play.
With --control, that tracker runs this release.
"""

import signal
import time

from harness.builds import BUILD, PREVIOUS_RELEASE
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.server import fetch_title_resource
from harness.waiting import poll_until
from topology import create_cluster, publish_title

WITHDRAWAL_SECONDS = 61


def upgrade_service(service):
    service.stop_process(signal.SIGTERM)
    service.build = BUILD
    service.start_process()
    service.wait_until_ready()


def check_writes():
    cluster = create_cluster(shard_count=1, build=PREVIOUS_RELEASE)
    trackers = cluster.start_trackers()
    cluster.start_followers(1, {"drain_seconds": 1})
    publish_title(cluster, "film")
    content = publish_title(cluster, "recalled")
    cluster.run_sowatch("policy", "withdraw-title", "recalled")
    for tracker in trackers[:2]:
        upgrade_service(tracker)
        cluster.wait_until_ready()
    cluster.build = BUILD
    if VARIANT == "joined":
        upgrade_service(trackers[2])
        late_tracker = cluster.add_tracker(4, [1, 2, 3])
    else:
        late_tracker = trackers[2]
        late_tracker.stop_process()
        replacement = cluster.add_tracker(4, [1, 2])
        replacement.start_process()
        replacement.wait_until_ready()
        cluster.run_sowatch("node", "remove", 3)
    for follower in (cluster.servers[1], cluster.account):
        upgrade_service(follower)
    publish_title(cluster, "series")
    descriptor = cluster.account.wait_for_descriptor("film", server_count=1)

    late_tracker.build = BUILD if IS_CONTROL else PREVIOUS_RELEASE
    late_tracker.start_process()
    poll_until(lambda: late_tracker.fetch_json("/v1/revision"), 30)
    cluster.selected_trackers = [late_tracker, *trackers[:2]]
    cluster.run_sowatch("policy", "withdraw-title", "film")
    cluster.run_sowatch("policy", "withdraw-title", "recalled", "--undo")
    time.sleep(WITHDRAWAL_SECONDS)
    endpoint = descriptor["servers"][0]["endpoint"]
    piece_status, _ = fetch_title_resource(endpoint, descriptor, "pieces/0")
    is_played = cluster.read_title("recalled") == content
    status = cluster.print_status(trackers[:1])
    return (
        piece_status == 410 and is_played,
        f"a piece of the withdrawn title gets {piece_status}; the other title plays: {is_played};"
        f" records: {trackers[0].list_records()}; `status` exits with {status.returncode}",
    )


run_test(check_writes, seconds=190, cores=1, variants=("joined",))
