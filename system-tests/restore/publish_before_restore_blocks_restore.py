"""restore-2: a `publish` that reaches empty trackers must not take a used title id, nor make the
restore fail.

Every tracker's disk is lost while a publishing job retries `sowatch publish`. The operator starts
empty trackers, and restores 40 s later, when the server has long reached them. The first `cluster
init --from` must succeed. Every title must then have its old id and an unchanged file, the map must
be back, and the job's title must be registered under a new id.
With --control, the job starts after the restore.
"""

import hashlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.content import write_random_file
from harness.maps import fetch_map_version
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition, wait_until
from topology import TITLE_BYTES, create_cluster, push_generated_map

TITLE_COUNT = 10_000
EMPTY_SECONDS = 40


def hash_title_files(server):
    return {
        path.name: hashlib.sha256(path.read_bytes()).digest()
        for path in server.content_directory.glob("*.title")
    }


def check_restore():
    cluster = create_cluster()
    trackers = cluster.start_trackers()
    server = cluster.start_server()
    for index in range(TITLE_COUNT):
        write_random_file(f"library/film{index:05}", 1_000)
    cluster.run_sowatch("publish", "--each", "library", "--bitrate", 4)
    push_generated_map(cluster)
    cluster.run_sowatch("backup", "backup.zip")
    expected_records, expected_files = set(trackers[0].list_records()), hash_title_files(server)
    require_condition(
        len(expected_records) == len(expected_files) == TITLE_COUNT,
        "titles are missing before the fault",
    )
    time.sleep(12)  # The server polls the catalogue.
    cluster.destroy_trackers()

    content = write_random_file("episode", TITLE_BYTES)
    restored_event = threading.Event()

    def retry_publish():
        """Returns the exit status of the first success, or of an attempt after the restore."""
        while True:
            is_last_attempt = restored_event.is_set()
            result = cluster.run_sowatch("publish", "episode", "--bitrate", 4, check=False)
            if result.returncode == 0 or is_last_attempt:
                return result.returncode

    executor = ThreadPoolExecutor()
    job = None if IS_CONTROL else executor.submit(retry_publish)
    for tracker in trackers:
        tracker.start_process()
    wait_until(lambda: all(tracker.is_alive() for tracker in trackers), "the empty trackers")
    time.sleep(EMPTY_SECONDS)
    exit_status = cluster.run_init("backup.zip", check=False).returncode
    if exit_status != 0:
        return False, f"the restore exited with {exit_status}, expected 0"
    cluster.wait_until_ready()
    restored_event.set()
    publish_status = (job or executor.submit(retry_publish)).result()
    time.sleep(10)  # The server polls the catalogue.

    records = set(trackers[0].list_records())
    missing_records = sorted(expected_records - records)
    changed_count = len(expected_files.items() - hash_title_files(server).items())
    new_names = [name for _, name, _ in records - expected_records]
    is_published = (
        publish_status == 0 and new_names == ["episode"] and server.has_title_file(content)
    )
    map_version = fetch_map_version(trackers[0])
    figure = (
        f"{len(missing_records)} of {TITLE_COUNT} backed-up titles are missing"
        f" {missing_records[:3]}; {changed_count} title files changed; map version"
        f" {map_version}; the job exited with {publish_status}, and added {new_names}"
    )
    return not missing_records and changed_count == 0 and is_published and map_version > 0, figure


run_test(check_restore, seconds=170)
