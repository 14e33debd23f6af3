"""tracker-clock: of two running trackers whose clocks differ, the wrong one must lead no shard.

Tracker 3 restarts with a clock that is 2 hours ahead, and tracker 1 is then stopped. Every shard
must give a new viewer a list or a redirection, and only tracker 3 may be blamed.
With --control, the offset is 0.
"""

import signal
import time

from harness.cluster import Cluster
from harness.peers import create_descriptor_client
from harness.script import IS_CONTROL, run_test
from topology import SMALL_HEAP_OPTIONS, shift_wall_clock

CLOCK_OFFSET_S = 0 if IS_CONTROL else 7200
SHARD_COUNT = 3
SERVER_ID = 1


def request_source(cluster: Cluster, shard_id: int) -> object:
    credential = cluster.account.fetch_credential()
    descriptor = cluster.account.wait_for_descriptor("film", 1, credential)
    client = create_descriptor_client(credential, descriptor, "127.0.3.1", shard_id)
    return client.request_source("JOIN")


def check_lists() -> tuple[bool, str]:
    cluster = Cluster(shard_count=SHARD_COUNT, java_options=SMALL_HEAP_OPTIONS)
    stopped, right, wrong = cluster.start_trackers()
    wrong.stop_process()
    shift_wall_clock(wrong, CLOCK_OFFSET_S)
    wrong.start_process()
    cluster.start_followers(1)
    cluster.publish_title("film", 1_000_000)
    time.sleep(15)
    stopped.stop_process(signal.SIGTERM)
    time.sleep(60)
    sources = [request_source(cluster, shard_id) for shard_id in range(SHARD_COUNT)]
    cluster.print_status()
    is_reported = not wrong.is_ready()
    return (
        set(sources) == {SERVER_ID, "WRONG_SHARD"}
        and is_reported != IS_CONTROL
        and right.is_ready(),
        f"the shards' answers: {sources}; tracker 3 is not ready: {is_reported}",
    )


run_test(check_lists, seconds=130, cores=1)
