"""late-old-tracker: a withdrawal that a control leader of the previous release acknowledges after
the upgrade must reach the servers.

After the upgrade, tracker 3's machine is rolled back to its earlier program and data. It becomes
the control leader, and the operator withdraws a title through it. With --control, that tracker runs
this release.
"""

import shutil
import signal


from harness.builds import BUILD, PREVIOUS_RELEASE
from harness.script import IS_CONTROL, run_test
from harness.server import fetch_title_resource
from harness.waiting import poll_until, read_clock, require_condition, wait_until
from topology import create_cluster, publish_title

WITHDRAWAL_SECONDS = 60
MAX_ELECTION_COUNT = 12


def restart_service(service, build):
    service.stop_process(signal.SIGTERM)
    service.build = build
    service.start_process()
    service.wait_until_ready()


def check_withdrawal():
    cluster = create_cluster(shard_count=1, build=PREVIOUS_RELEASE)
    *other_trackers, late_tracker = cluster.start_trackers()
    late_tracker.stop_process(signal.SIGTERM)
    shutil.copytree(late_tracker.data_directory, "image")
    late_tracker.start_process()
    cluster.wait_until_ready()
    for tracker in (*other_trackers, late_tracker):
        restart_service(tracker, BUILD)
        cluster.wait_until_ready()
    cluster.build = BUILD
    cluster.start_followers(1, {"drain_seconds": 1})
    publish_title(cluster, "film")
    descriptor = cluster.account.wait_for_descriptor("film", server_count=1)

    late_tracker.stop_process(signal.SIGTERM)
    late_tracker.erase_data()
    shutil.copytree("image", late_tracker.data_directory, dirs_exist_ok=True)
    late_tracker.build = BUILD if IS_CONTROL else PREVIOUS_RELEASE
    late_tracker.start_process()
    late_tracker.wait_until_ready()
    for _ in range(MAX_ELECTION_COUNT):
        cluster.wait_until_ready(other_trackers)
        leader = wait_until(lambda: cluster.find_leader(trackers=other_trackers), "a leader")
        if leader is late_tracker:
            break
        restart_service(leader, BUILD)
    require_condition(leader is late_tracker, "the rolled-back tracker does not lead")

    late_tracker.require_response("PUT", "/v1/policy/withdrawn-titles/film", {})
    start_s = read_clock()
    endpoint = descriptor["servers"][0]["endpoint"]
    is_refused = poll_until(
        lambda: fetch_title_resource(endpoint, descriptor, "pieces/0")[0] == 410,
        WITHDRAWAL_SECONDS,
        1,
    )
    return is_refused, f"after {read_clock() - start_s:.0f} s the server refuses: {is_refused}"


run_test(check_withdrawal, seconds=240, cores=1)
