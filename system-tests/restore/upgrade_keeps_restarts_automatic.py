"""titles-5: restarts need no operator during and after an upgrade from the latest release.

Three trackers are upgraded one at a time, beside that release's server and account service. After
each step all trackers are killed at once and restarted, and the rollout is changed. Every
acknowledged value must last, and a new title must play. The followers are then upgraded, and the
trackers restored from a backup, after which a lost `peers off` must return.
With --control, the trackers are not killed together.
"""

import signal

from harness.builds import BUILD, LATEST_RELEASE
from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.service import Service
from harness.waiting import poll_until
from topology import create_cluster, publish_title


def upgrade_service(service: Service) -> None:
    service.stop_process(signal.SIGTERM)
    service.build = BUILD
    service.start_process()
    service.wait_until_ready()


def read_peer_policy(cluster: Cluster) -> dict[str, object]:
    return cluster.call_api("GET", "/v1/policy")["peers"]


def check_upgrade() -> tuple[bool, str]:
    cluster = create_cluster(build=LATEST_RELEASE)
    trackers = cluster.start_trackers()
    followers = [cluster.start_server(drain_seconds=1), cluster.start_account_service()]
    errors = []
    for tracker in trackers:
        upgrade_service(tracker)
        cluster.wait_until_ready()
        percent = 100 - 10 * tracker.node_id
        cluster.run_sowatch("policy", "rollout", percent, trackers=[tracker])
        if not IS_CONTROL:
            for each in trackers:
                each.stop_process()
            for each in trackers:
                each.start_process()
        cluster.wait_until_ready()
        if read_peer_policy(cluster)["rollout_percent"] != percent:
            errors.append(f"the rollout of {percent}% is lost")
    cluster.build = BUILD
    content = publish_title(cluster, "film")
    cluster.account.wait_for_descriptor("film")
    if cluster.read_title("film") != content:
        errors.append("the earlier release's followers do not deliver a new title")

    cluster.run_sowatch("backup", "backup.zip")
    cluster.run_sowatch("policy", "peers", "off")
    for follower in followers:
        upgrade_service(follower)
    cluster.destroy_trackers()
    cluster.found_cluster("backup.zip")
    if not poll_until(lambda: not read_peer_policy(cluster)["is_enabled"], 60, 1):
        errors.append("peers are on after the restore")
    return not errors, f"errors: {errors}"


run_test(check_upgrade, seconds=150, cores=2)
