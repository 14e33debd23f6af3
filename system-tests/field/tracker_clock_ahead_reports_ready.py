"""tracker-clock: a tracker whose clock is 2 hours ahead must not refuse every viewer of its shards
while `status` reports a ready cluster.

One of three trackers restarts with that clock. 30 s later every shard gives a new viewer a list or
a redirection, the tracker is not ready, and `status` fails and names its clock.
With --control, the offset is 0.
"""

import time

from harness.cluster import Cluster
from harness.peers import create_descriptor_client
from harness.script import IS_CONTROL, run_test
from topology import SMALL_HEAP_OPTIONS, shift_wall_clock

CLOCK_OFFSET_S = 0 if IS_CONTROL else 7200
SHARD_COUNT = 3
SERVER_ID = 1


def request_source(cluster, shard_id):
    credential = cluster.account.fetch_credential()
    descriptor = cluster.account.wait_for_descriptor("film", 1, credential)
    client = create_descriptor_client(credential, descriptor, "127.0.3.1", shard_id)
    return client.request_source("JOIN")


def check_lists():
    cluster = Cluster(shard_count=SHARD_COUNT, java_options=SMALL_HEAP_OPTIONS)
    tracker = cluster.start_trackers()[2]
    tracker.stop_process()
    shift_wall_clock(tracker, CLOCK_OFFSET_S)
    tracker.start_process()
    cluster.start_followers(1)
    cluster.publish_title("film", 1_000_000)
    time.sleep(30)
    sources = [request_source(cluster, shard_id) for shard_id in range(SHARD_COUNT)]
    status = cluster.print_status()
    is_reported = status.returncode != 0 and "its clock" in status.stdout and not tracker.is_ready()
    return (
        set(sources) == {SERVER_ID, "WRONG_SHARD"} and is_reported != IS_CONTROL,
        f"the shards' answers: {sources}; `status` reports it: {is_reported}",
    )


run_test(check_lists, seconds=90, cores=1)
