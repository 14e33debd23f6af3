"""hung-peer-threads: a hung tracker ends no other tracker while titles on origins are registered.

Each of three trackers may have 4,915 threads. The shipped systemd unit sets no TasksMax, whose
default is 15% of the kernel's limit, and so this number with a pid_max of 32,768. One tracker is
paused. A script then registers a library through the admin API, in batches of 500, and asks the
next tracker if one does not answer. With --control, no tracker is paused.
"""

import gzip
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.script import IS_CONTROL, cleanups, run_test
from harness.tracker import Tracker
from harness.waiting import log_message, poll_until
from origin_catalogue import PIECE_BYTES, compute_manifest_digest, create_content, create_manifest

MAX_THREAD_COUNT = 4_915
TITLE_COUNT, BATCH_SIZE, UPLOAD_THREAD_COUNT = 5_000, 500, 8


def limit_threads(tracker: Tracker) -> Path:
    """Returns the directory of the tracker's new cgroup."""
    root = Path("/sys/fs/cgroup")
    parent = root / "pids" if (root / "pids").is_dir() else root
    directory = parent / f"{Path.cwd().name}-{tracker.name}"
    directory.mkdir()
    cleanups.callback(directory.rmdir)
    cleanups.callback(tracker.stop_process)
    (directory / "pids.max").write_text(str(MAX_THREAD_COUNT))
    (directory / "cgroup.procs").write_text(str(tracker.popen.pid))
    return directory


def send_request(trackers: list[Tracker], *arguments: Any, **options: Any) -> bool:
    """Returns whether a tracker has acknowledged the request within a minute."""

    def try_trackers() -> bool:
        return any(each.call_api(*arguments, **options)[0] == 200 for each in trackers)

    return poll_until(lambda: try_trackers() or not any(t.is_running() for t in trackers), 60)


def register_batch(trackers: list[Tracker], names: list[str]) -> bool:
    def store_manifest(name: str) -> bool:
        path = f"/v1/metadata/{compute_manifest_digest(name)}.manifest.gz"
        manifest = gzip.compress(create_manifest(create_content(name)))
        return send_request(trackers, "PUT", path, manifest, headers={})

    with ThreadPoolExecutor(UPLOAD_THREAD_COUNT) as executor:
        are_stored = all(executor.map(store_manifest, names))
    titles = [
        {
            "name": name,
            "manifest_digest": compute_manifest_digest(name),
            "byte_count": len(create_content(name)),
            "piece_bytes": PIECE_BYTES,
            "piece_duration_ms": 4000,
        }
        for name in names
    ]
    origins = {
        name: {"urls": [f"https://origin.example.com/{name}"], "allowed_hosts": []}
        for name in names
    }
    body = {"titles": titles, "origins": origins}
    return are_stored and send_request(
        trackers, "POST", "/v1/catalogue/registrations", body, timeout_s=60
    )


def check_trackers_survive() -> tuple[bool, str]:
    cluster = Cluster(shard_count=3, java_options={"tracker": "-Xmx2g"})
    *trackers, hung_tracker = cluster.start_trackers()
    cgroups = [limit_threads(tracker) for tracker in trackers]
    if not IS_CONTROL:
        hung_tracker.send_signal(signal.SIGSTOP)
    time.sleep(10)
    title_count = max_thread_count = 0
    while title_count < TITLE_COUNT and all(tracker.is_running() for tracker in trackers):
        names = [f"title-{title_count + index}" for index in range(BATCH_SIZE)]
        if not register_batch(trackers, names):
            break
        title_count += BATCH_SIZE
        thread_counts = [int((each / "pids.current").read_text()) for each in cgroups]
        max_thread_count = max(max_thread_count, *thread_counts)
        log_message(f"after {title_count} titles, the trackers have {thread_counts} threads")
    time.sleep(10)
    exits = {each.name: each.popen.returncode for each in trackers if not each.is_running()}
    return not exits and title_count == TITLE_COUNT, (
        f"{title_count} of {TITLE_COUNT} titles were registered, with up to {max_thread_count}"
        f" threads after a batch; exit statuses: {exits}"
    )


run_test(check_trackers_survive, seconds=150, cores=2)
