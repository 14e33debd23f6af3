"""core-1: a few viewers' valid holdings reports do not exhaust the trackers' heaps.

Trackers have heaps of 1 GiB. 30 viewer ids, without any access pass, each report 2,048 cached
titles (the documented maximum) of 2^20 pieces to each of the 6 shards: 26 datagrams a shard, within
the rate limit. No title needs to exist. The viewers then stop. Trackers that exit are restarted, as
a supervisor would, for 90 s after the last report.

With --control the same number of titles is reported with 64 pieces each.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.peers import create_client, get_shard_count
from harness.script import IS_CONTROL, run_test
from protocol.client import FIRST_VIEWER_ID
from topology import start_cluster

PEER_COUNT = 30
TITLES_PER_PEER = 2048
TITLES_PER_EXCHANGE = 80
FIRST_TITLE_ID = 20_000
OBSERVATION_SECONDS = 90


def report_titles(cluster, peer_index, shard_id, piece_count):
    """Returns the number of exchanges sent. Stops at the first one that is not acknowledged."""
    peer = create_client(cluster, FIRST_VIEWER_ID + peer_index, shard_id)
    first_title_id = FIRST_TITLE_ID + peer_index * TITLES_PER_PEER
    title_ids = range(first_title_id, first_title_id + TITLES_PER_PEER)
    for base_sequence, offset in enumerate(range(0, TITLES_PER_PEER, TITLES_PER_EXCHANGE)):
        end_offset = offset + TITLES_PER_EXCHANGE
        is_complete = end_offset >= TITLES_PER_PEER
        peer.set_offer(
            0,
            [[title_id, [0, piece_count]] for title_id in title_ids[offset:end_offset]],
            port=10_000 + peer_index,
            base_sequence=base_sequence,
            is_complete=is_complete,
        )
        reply = peer.send_exchange(
            timeout_seconds=4, wake_shard_id=(shard_id + 1) % get_shard_count(cluster)
        )
        if not reply or "acknowledgement" not in reply:
            break
    return peer.sequence


def check_trackers_survive():
    cluster = start_cluster(tracker_java_options="-Xms512m -Xmx1g")
    started_at, reports_ended_at, exit_times = time.monotonic(), None, []
    with ThreadPoolExecutor(12) as executor:
        futures = [
            executor.submit(report_titles, cluster, index, shard_id, 64 if IS_CONTROL else 1 << 20)
            for index in range(PEER_COUNT)
            for shard_id in range(get_shard_count(cluster))
        ]
        while reports_ended_at is None or time.monotonic() < reports_ended_at + OBSERVATION_SECONDS:
            if reports_ended_at is None and all(future.done() for future in futures):
                reports_ended_at = time.monotonic()
                print(
                    f"{reports_ended_at - started_at:5.1f} s: the viewers have stopped, after "
                    f"{sum(future.result() for future in futures)} datagrams"
                )
            for node_id in cluster.trackers:
                if (exit_status := cluster.trackers[node_id].popen.poll()) is not None:
                    exit_times.append(time.monotonic())
                    print(
                        f"{exit_times[-1] - started_at:5.1f} s: tracker {node_id} exited with "
                        f"status {exit_status}; restarting it"
                    )
                    cluster.trackers[node_id].start_process()
            time.sleep(0.25)
    failed_ids = [
        node_id
        for node_id, tracker in cluster.trackers.items()
        if "OutOfMemoryError" in tracker.read_log() + tracker.read_output()
    ]
    late_count = sum(exit_time > reports_ended_at for exit_time in exit_times)
    return not (exit_times or failed_ids), (
        f"{len(exit_times)} tracker exits, {late_count} of them after the last report; "
        f"OutOfMemoryError on trackers {failed_ids}"
    )


run_test(check_trackers_survive, seconds=130, cores=2)
