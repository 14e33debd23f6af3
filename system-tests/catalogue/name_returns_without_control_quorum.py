"""catalogue-14: once a tracker has given a name to its successor, no other tracker may give it to
the replaced title, also while the control group has no quorum.

Two of six trackers are killed, so that the title's shard keeps its quorum. The successor's only
server then starts, one tracker locates the name, and the server loses the file. With --control, no
tracker is killed.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, require_condition, wait_until
from topology import start_cluster

TITLE_BYTES = 300_000
MAX_NAME_COUNT = 8


def locate_title_id(tracker, name, query=""):
    path = f"/v1/titles/{name}/location?address=127.0.0.1{query}"
    location = tracker.require_response("GET", path)
    return location["entry"]["title"]["id"] if location["servers"] else None


def replace_title(cluster, server):
    """Returns a replaced name, its first id, and two control voters outside its shard."""
    voter_ids = {each["id"]: set(each["voter_ids"]) for each in cluster.require_status()["groups"]}
    for index in range(MAX_NAME_COUNT):
        name = f"film-{index}"
        cluster.publish_title(name, TITLE_BYTES, "--bitrate", 4)
        options = ("--bitrate", 4, "--replace", "--content-directory", server.content_directory)
        cluster.publish_title(name, TITLE_BYTES, *options, file_name=f"successor-{index}")
        explanation = cluster.call_api("GET", f"/v1/titles/{name}/explanation?address=127.0.0.1")
        other_ids = voter_ids["control"] - voter_ids[f"shard-{explanation['shard_id']}"]
        if len(other_ids) >= 2:
            return name, 2 * index, sorted(other_ids)[:2]
    raise SetupError("every title's shard shares two trackers with the control group")


def check_name():
    cluster = start_cluster(tracker_count=6, shard_count=3)
    cluster.wait_until_stable(range(1, 7))
    cluster.start_server(1)
    server = cluster.start_server(2)
    server.stop_process()
    name, old_id, killed_ids = replace_title(cluster, server)
    time.sleep(5)
    for tracker in [] if IS_CONTROL else cluster.get_trackers(killed_ids):
        tracker.stop_process()

    first, second, *_ = cluster.list_running_trackers()
    server.start_process()
    wait_until(lambda: locate_title_id(first, name) == old_id + 1, "the successor")
    (server.content_directory / f"{old_id + 1}.title").unlink()
    wait_until(lambda: locate_title_id(first, name) is None, "the loss of the successor's file")
    has_server = locate_title_id(second, name, f"&id={old_id}") == old_id
    require_condition(has_server, "the replaced title has no server")
    title_id = locate_title_id(second, name)
    return title_id != old_id, f"another tracker offers id {title_id}; the replaced id is {old_id}"


run_test(check_name, seconds=120, cores=2)
