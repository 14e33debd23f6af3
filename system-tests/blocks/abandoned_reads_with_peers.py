"""Concurrent readers of a viewer with a small cache must get exact bytes while other readers
disconnect, a peer supplies blocks and is killed, and the server restarts.

With --control, no process is killed.
"""

import contextlib
import http.client
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.http_client import open_connection
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, require_condition
from topology import compare_files, compare_random_ranges, publish_hls, start_cluster

PIECE_BYTES = 1_000_003
REPORT_DELAY_S = 10


def abandon_reads(viewer, paths, end_event):
    generator = random.Random(1)
    while not end_event.wait(0.05):
        url = viewer.get_url(generator.choice(paths))
        with contextlib.closing(open_connection(url, 0.05)) as connection:
            with contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("GET", "/" + url.split("/", 3)[3])
                connection.getresponse().read(1)


def check_reads():
    cluster = start_cluster()
    files = publish_hls(cluster, "film", [700_001, 16_385, 1_300_000] * 20, PIECE_BYTES)
    cluster.account.wait_for_descriptor("film", 1)
    peer = cluster.start_viewer("film", "--local-address", "127.0.1.1")
    require_condition(not compare_files(peer, files), "the first viewer did not play")
    time.sleep(REPORT_DELAY_S)
    viewer = cluster.start_viewer("film", "--local-address", "127.0.1.2", "--cache-mb", 5)
    end_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        abandoning = executor.submit(abandon_reads, viewer, list(files), end_event)
        results = [
            executor.submit(compare_files, viewer, files),
            executor.submit(compare_random_ranges, viewer, files, PIECE_BYTES, 4, 150),
        ]
        time.sleep(REPORT_DELAY_S)
        if not IS_CONTROL:
            peer.stop_process()
            cluster.servers[1].stop_process()
            cluster.servers[1].start_process()
        errors = [error for result in results for error in result.result()]
        errors += compare_random_ranges(viewer, files, PIECE_BYTES)
        end_event.set()
        abandoning.result()
    log_message(f"{viewer.stop_with_statistics()}")
    errors += [line for line in viewer.read_log().splitlines() if "ERROR" in line]
    return not errors, f"{len(errors)} errors: {errors[:5]}"


run_test(check_reads, seconds=70, cores=1)
