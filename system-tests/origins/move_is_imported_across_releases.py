"""A move is reported and imported while followers are of two releases (docs/origins.md: When
something fails).

The latest release publishes and moves a title. The trackers are upgraded and backed up, one of two
account services is upgraded, and the title moves again. After a restore, the earlier account
service reports first. Both must end with the last origin. With --control, nothing is restored.
"""

import signal
import time

from harness.builds import BUILD, LATEST_RELEASE
from harness.cluster import Cluster
from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until, require_condition, wait_until
from hosts import ROOT, Nginx

POLL_WAIT_SECONDS = 12


def upgrade_service(service):
    service.stop_process(signal.SIGTERM)
    service.build = BUILD
    service.start_process()


def check_import():
    content = write_random_file(ROOT / "film", 300_000)
    origins = [Nginx(f"127.0.30.{number}") for number in (1, 2, 3)]
    urls = [f"{origin.url}/film" for origin in origins]
    cluster = Cluster(shard_count=1, build=LATEST_RELEASE)
    (tracker,) = cluster.start_trackers(1)
    accounts = [cluster.start_account_service() for _ in range(2)]
    for url in urls[:2]:
        cluster.run_sowatch("publish", url, "--bitrate", 4)
    time.sleep(POLL_WAIT_SECONDS)
    upgrade_service(tracker)
    cluster.build = BUILD
    cluster.wait_until_ready()
    upgrade_service(accounts[1])
    cluster.run_sowatch("backup", "backup.zip")
    cluster.run_sowatch("publish", urls[2], "--bitrate", 4)
    time.sleep(2 * POLL_WAIT_SECONDS)
    require_condition(cluster.require_status()["is_ready"], "not ready after the upgrade")
    for origin in origins[:2]:
        origin.stop_process()

    def import_report():
        wait_until(lambda: cluster.call_api("GET", "/v1/catalogue/divergence"), "a report")
        log_message(cluster.run_sowatch("catalogue", "import").stdout)
        time.sleep(POLL_WAIT_SECONDS)

    if not IS_CONTROL:
        accounts[1].stop_process(signal.SIGTERM)
        cluster.destroy_trackers()
        cluster.found_cluster("backup.zip")
        import_report()
        accounts[1].start_process()
        import_report()
    is_ready = poll_until(lambda: cluster.require_status()["is_ready"], 30, 1)
    given_urls = [each.wait_for_descriptor("film")["origins"]["urls"] for each in accounts]
    is_playing = cluster.read_title("film") == content
    return (
        bool(is_ready) and is_playing and given_urls == [urls[2:]] * 2,
        f"ready: {bool(is_ready)}; the title plays: {is_playing}; viewers get {given_urls}",
    )


run_test(check_import, seconds=150, cores=1)
