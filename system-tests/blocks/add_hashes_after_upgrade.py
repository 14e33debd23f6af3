"""`title add-hashes` must give block hashes to the previous release's titles, and leave their
records, files, passes and caches valid, also when it is killed and repeated.

One viewer of the previous release stays open throughout, and another one's state is reused by this
release. With --control, the command is not killed.
"""

import hashlib
import signal

from harness.builds import BUILD, PREVIOUS_RELEASE
from harness.script import IS_CONTROL, run_test
from harness.server import fetch_title_resource
from harness.waiting import poll_until, require_condition, wait_until
from topology import compare_files, compare_random_ranges, publish_file, publish_hls, start_cluster

PIECE_BYTES = 500_000


def hash_title_files(directory):
    paths = directory.glob("*.title")
    return {path.name: hashlib.sha256(path.read_bytes()).digest() for path in paths}


def check_upgrade():
    cluster = start_cluster(build=PREVIOUS_RELEASE)
    account, directory = cluster.account, cluster.servers[1].content_directory
    titles = {
        "film": publish_file(cluster, "film", 60_016_385, PIECE_BYTES),
        "series": publish_hls(cluster, "series", [1, 16_385, 700_001, 188] * 4, PIECE_BYTES),
    }
    old_descriptors = {name: account.wait_for_descriptor(name, 1) for name in titles}
    cached = cluster.start_viewer("series", name="cached")
    require_condition(not compare_files(cached, titles["series"]), "the series did not play")
    cached.stop_process(signal.SIGTERM)
    running = cluster.start_viewer("film", name="running")
    old_rows, old_hashes = cluster.list_titles(), hash_title_files(directory)

    cluster.build = BUILD
    for service in (cluster.trackers[1], cluster.servers[1], account):
        service.stop_process(signal.SIGTERM)
        service.build = BUILD
        service.start_process()
        service.wait_until_ready()
    if not IS_CONTROL:
        command = cluster.start_sowatch("title", "add-hashes")
        wait_until(lambda: any(directory.glob("[!.]*.staging")), "a staged tree", interval_s=0.002)
        command.stop_process()
    statuses = [cluster.run_sowatch("title", "add-hashes", check=False).returncode for _ in "12"]

    errors = [f"add-hashes exited with {status}" for status in statuses if status]
    if (cluster.list_titles(), hash_title_files(directory)) != (old_rows, old_hashes):
        errors.append("a record or a title file changed")
    for name, files in titles.items():
        if not poll_until(lambda: account.wait_for_descriptor(name, 1).get("tree"), 30):
            errors.append(f"the descriptor of {name} has no tree")
        old = old_descriptors[name]
        for resource in ("manifest", "pieces/0"):
            status, _ = fetch_title_resource(old["servers"][0]["endpoint"], old, resource)
            if status != 200:
                errors.append(f"the earlier pass gets {status} for {resource} of {name}")
        viewer = cluster.start_viewer(name)
        errors += compare_random_ranges(viewer, files, PIECE_BYTES)
        viewer.stop_process()
    errors += compare_files(running, titles["film"])
    cached = cluster.start_viewer("series", name="cached")
    errors += compare_files(cached, titles["series"])
    statistics = cached.stop_with_statistics()
    if statistics["server_bytes"] or statistics["peer_bytes"]:
        errors.append(f"the earlier cache was not used: {statistics}")
    errors += [f"{path.name} remains" for path in directory.glob("*.staging*")]
    return not errors, f"errors: {errors}"


run_test(check_upgrade, seconds=100, cores=1)
