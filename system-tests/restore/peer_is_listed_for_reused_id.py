"""reused-id-holdings: a peer must not be listed for content that it lacks.

A viewer has cached a title, and keeps running. All trackers lose their disks, a cluster is founded
with the same keys, and another title is published. With --control, no disk is lost.
"""

from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition
from topology import create_cluster, publish_title

REPORT_TIMEOUT_SECONDS = 60


def count_listed_peers(cluster, name):
    explanation = cluster.call_api("GET", f"/v1/titles/{name}/explanation?address=127.0.0.1")
    return sum(not each["is_server"] for each in explanation["ranking"]["candidates"])


def check_candidates():
    cluster = create_cluster(shard_count=1)
    cluster.start_trackers(1)
    cluster.start_followers(1)
    content = publish_title(cluster, "first")
    viewer = cluster.start_viewer("first")
    require_condition(viewer.read_file() == (200, content), "the first title does not play")
    is_listed = poll_until(lambda: count_listed_peers(cluster, "first"), REPORT_TIMEOUT_SECONDS, 1)
    require_condition(is_listed, "the peer is not listed for its own title")
    if not IS_CONTROL:
        cluster.servers[1].stop_process()
        cluster.account.stop_process()
        cluster.destroy_trackers()
        cluster.found_cluster()
    server = cluster.start_server(2)
    publish_title(cluster, "second", "--content-directory", server.content_directory)

    peer_count = poll_until(
        lambda: count_listed_peers(cluster, "second"), REPORT_TIMEOUT_SECONDS, 1
    )
    return (
        not peer_count,
        f"peers listed for the second title: {peer_count}; {cluster.list_titles()}",
    )


run_test(check_candidates, seconds=120, cores=1)
