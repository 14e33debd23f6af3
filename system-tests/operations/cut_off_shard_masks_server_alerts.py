"""masked-server-alerts: a shard that is cut off from the control group must not silence the alerts
for a dead server and its title.

Two of four trackers are cut off, and keep a shard's quorum. A server then joins, gets a title and
dies, of which those two learn nothing. Prometheus scrapes all four, with the shipped rules.
With --control, there is no partition.
"""

import time

from harness.cluster import Cluster
from harness.prometheus import Prometheus
from harness.script import IS_CONTROL, run_test
from harness.tracker import Tracker
from harness.waiting import poll_until, wait_until

EXPECTED_ALERTS = {"SowatchTitleHasNoServer", "SowatchServersDown"}
ALERT_TIMEOUT_SECONDS = 380
JAVA_OPTIONS = {"tracker": "-Xms32m -Xmx256m -XX:TieredStopAtLevel=1"}


def count_live_servers(trackers: list[Tracker]) -> int:
    return max(tracker.fetch_json("/v1/servers")["live_count"] for tracker in trackers)


def check_alerts() -> tuple[bool, str]:
    cluster = Cluster(shard_count=4, serving_thread_count=1, java_options=JAVA_OPTIONS)
    trackers = cluster.start_trackers(4)
    cluster.wait_until_stable()
    prometheus = Prometheus(trackers)
    majority, minority = trackers[:2], trackers[2:]
    if not IS_CONTROL:
        cluster.partition_trackers(*minority)
    cluster.selected_trackers = majority
    wait_until(lambda: majority[0].call_api("GET", "/v1/revision")[0] == 200, "a control leader")
    server = cluster.add_server(1, trackers={"urls": [tracker.url for tracker in majority]})
    server.start_process()
    cluster.publish_title("film", 100_000)
    wait_until(lambda: count_live_servers(majority), "the server's report")
    time.sleep(15)  # The control leader records the live servers every 5 s.
    server.stop_process()

    is_firing = poll_until(
        lambda: EXPECTED_ALERTS <= set(prometheus.list_firing_alerts()), ALERT_TIMEOUT_SECONDS, 5
    )
    return bool(is_firing), (
        f"firing: {prometheus.list_firing_alerts()}; unserved_titles:"
        f" {prometheus.fetch_values('sowatch_tracker_unserved_titles')}"
    )


run_test(check_alerts, seconds=420, cores=1)
