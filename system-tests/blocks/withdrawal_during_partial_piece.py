"""61 s after a withdrawal, neither a viewer's verified blocks nor the title's tree may be served.
After its undo, a new viewer must play the title exactly.

With --control, the title is not withdrawn, and all must be served.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.server import fetch_title_resource
from harness.waiting import require_condition
from topology import compare_files, publish_hls, start_cluster

WITHDRAWAL_SECONDS = 61


def check_withdrawal():
    cluster = start_cluster()
    files = publish_hls(cluster, "film", [50_001] * 300, 2_000_000)
    descriptor = cluster.account.wait_for_descriptor("film", 1)
    viewer = cluster.start_viewer("film")
    paths = ["low/3.ts", "low/index.m3u8"]
    require_condition(not compare_files(viewer, {p: files[p] for p in paths}), "no playback")
    if not IS_CONTROL:
        cluster.run_sowatch("policy", "withdraw-title", "film")
    time.sleep(WITHDRAWAL_SECONDS)
    require_condition(not any(viewer.state_directory.glob("cache/*/0")), "piece 0 is complete")
    statuses = [viewer.read_file(path)[0] for path in [*paths, "low/4.ts", "high/200.ts"]]
    endpoint = descriptor["servers"][0]["endpoint"]
    statuses.append(fetch_title_resource(endpoint, descriptor, "tree")[0])
    if not IS_CONTROL:
        cluster.run_sowatch("policy", "withdraw-title", "film", "--undo")
    cluster.account.wait_for_descriptor("film", 1)
    errors = compare_files(cluster.start_viewer("film"), {path: files[path] for path in paths})
    is_expected = set(statuses) == {200 if IS_CONTROL else 410}
    return is_expected and not errors, f"statuses: {statuses}; errors after the undo: {errors}"


run_test(check_withdrawal, seconds=90, cores=0.5)
