"""reused-id-holdings: a peer must not be listed for an id whose earlier content it has cached.

A viewer has cached one title, and plays another. It is paused while all trackers lose their disks,
a cluster is founded with the same keys, and a third title gets the cached one's id. With --control,
no disk is lost.
"""

import signal

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition
from topology import create_cluster, publish_title

REPORT_TIMEOUT_SECONDS = 60


def wait_for_listed_peer(cluster: Cluster, name: str) -> bool:
    def has_listed_peer() -> bool:
        explanation = cluster.call_api("GET", f"/v1/titles/{name}/explanation?address=127.0.0.1")
        return any(not each["is_server"] for each in explanation["ranking"]["candidates"])

    return bool(poll_until(has_listed_peer, REPORT_TIMEOUT_SECONDS, 1))


def check_candidates() -> tuple[bool, str]:
    cluster = create_cluster(shard_count=1)
    cluster.start_trackers(1)
    cluster.start_followers(1)
    contents = {name: publish_title(cluster, name) for name in ("cached", "playing")}
    viewer = cluster.start_viewer("cached", name="viewer")
    require_condition(viewer.read_file() == (200, contents["cached"]), "no playback of cached")
    require_condition(wait_for_listed_peer(cluster, "cached"), "the peer is not listed")
    viewer.stop_process(signal.SIGTERM)
    viewer = cluster.start_viewer("playing", name="viewer")
    require_condition(viewer.read_file() == (200, contents["playing"]), "no playback of playing")
    require_condition(wait_for_listed_peer(cluster, "playing"), "the peer is not listed again")

    viewer.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.servers[1].stop_process()
        cluster.account.stop_process()
        cluster.destroy_trackers()
        cluster.found_cluster()
    server = cluster.start_server(2)
    publish_title(cluster, "third", "--content-directory", server.content_directory)
    viewer.send_signal(signal.SIGCONT)

    is_listed = wait_for_listed_peer(cluster, "third")
    return not is_listed, f"the peer is listed for third: {is_listed}; {cluster.list_titles()}"


run_test(check_candidates, seconds=150, cores=1)
