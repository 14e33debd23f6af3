"""isolated-exchange-url: a viewer without UDP leaves a tracker that is cut off from the others.

Twelve SDK viewers, whose network blocks UDP, send their exchanges to one of three `exchange_urls`.
One tracker is then cut off from the other two, which keep a quorum and lead every shard. It answers
504, or 200 with a refusal as a non-leader. The SDK counts both as a success of that URL, so its
viewers get no list and no acknowledgement for as long as the partition lasts.

With --control, the tracker is killed instead.
"""

import time

from harness.cluster import Cluster
from harness.drivers import ViewerHost, find_events
from harness.network import add_local_addresses, set_firewall
from harness.script import IS_CONTROL, run_test
from harness.waiting import read_clock, wait_until

VIEWER_COUNT = 12
FAILOVER_S, OBSERVATION_S = 15, 60


def has_acknowledgement(viewer: str, since: float) -> bool:
    replies = find_events("reply", viewer, since)
    return any("acknowledgement=null" not in reply["text"] for reply in replies)


def check_isolated_tracker() -> tuple[bool, str]:
    add_local_addresses("10.0.0.254/8")
    cluster = Cluster(shard_count=3, has_exchange=True)
    trackers = cluster.start_trackers(3)
    cluster.start_followers(1, exchange_urls=[tracker.exchange_url for tracker in trackers])
    cluster.publish_title("film", 20_000_000, "--piece-bytes", 131_072, "--duration", 600)
    set_firewall("ip saddr 10.0.0.0/8 meta l4proto udp drop")
    host = ViewerHost(cluster)
    viewers = [f"viewer-{number}" for number in range(1, VIEWER_COUNT + 1)]
    for number, viewer in enumerate(viewers, 1):
        host.start_viewer(viewer, "film", address=f"10.0.0.{number}")
        host.send_command("play", viewer)
    wait_until(lambda: all(has_acknowledgement(each, 0) for each in viewers), "all joins")

    if IS_CONTROL:
        trackers[0].stop_process()
    else:
        cluster.partition_trackers(trackers[0])
    time.sleep(FAILOVER_S)
    since = read_clock()
    time.sleep(OBSERVATION_S)
    unserved = [viewer for viewer in viewers if not has_acknowledgement(viewer, since)]
    exchange_count = sum(len(find_events("exchange", viewer, since)) for viewer in unserved)
    return (
        not unserved,
        f"from {FAILOVER_S} to {FAILOVER_S + OBSERVATION_S} s after the fault, {len(unserved)} of"
        f" {VIEWER_COUNT} viewers got no acknowledgement, for {exchange_count} exchanges",
    )


run_test(check_isolated_tracker, seconds=130, cores=2)
