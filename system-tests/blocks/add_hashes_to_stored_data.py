"""`title add-hashes` must give block hashes to the titles that release ec8b68cd stored, or in the
variant release 33d20ae, and leave their records and a viewer's cache valid.

With --control, the command is not run, and the titles must play without hashes.
"""

import shutil
from pathlib import Path

from harness.builds import PROJECT_DIRECTORY
from harness.cluster import KEY_FILE, Cluster
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import poll_until
from topology import compare_files, compare_random_ranges

ARCHIVE = f"cli/src/test/resources/released-{'0.1' if VARIANT else 'ec8b68cd'}/data.zip"
PIECE_BYTES = 20_000


def start_stored_cluster():
    shutil.unpack_archive(PROJECT_DIRECTORY / ARCHIVE, "stored")
    shutil.copy("stored/cluster.keys", KEY_FILE)
    cluster = Cluster(shard_count=2 if VARIANT else 3, serving_thread_count=2)
    seeds = {node_id: f"127.0.0.1:93{node_id}0" for node_id in (1, 2, 3)}
    for node_id, address in seeds.items():
        cluster.add_tracker(
            node_id,
            [],
            seeds=seeds,
            data_directory=str(Path(f"stored/tracker-{node_id}").resolve()),
            replication_address=address,
            admin={"address": f"127.0.0.1:93{node_id}1"},
            datagram_address=f"127.0.0.1:93{node_id}3",
        ).start_process()
    cluster.wait_until_ready()
    cluster.start_server(content_directory="stored/content")
    cluster.start_account_service()
    return cluster


def read_source_files(name):
    source = Path("stored/videos", name)
    return {path.name: path.read_bytes() for path in list(source.glob("*")) or [source]}


def check_titles():
    cluster = start_stored_cluster()
    old_rows = cluster.list_titles()
    errors = []
    if not IS_CONTROL and cluster.run_sowatch("title", "add-hashes", check=False).returncode:
        errors.append("add-hashes failed")
    if cluster.list_titles() != old_rows:
        errors.append("a record changed")
    for name in ("film", "series" if VARIANT else "show"):
        if not IS_CONTROL and not poll_until(
            lambda: cluster.account.wait_for_descriptor(name, 1).get("tree"), 30
        ):
            errors.append(f"the descriptor of {name} has no tree")
        cluster.account.wait_for_descriptor(name, 1)
        viewer, files = cluster.start_viewer(name), read_source_files(name)
        errors += compare_random_ranges(viewer, files, PIECE_BYTES) + compare_files(viewer, files)
        viewer.stop_process()
    # A viewer empties its cache 30 days after its credential's expiry, but not without one.
    Path("stored/viewer/credential").unlink()
    shutil.move("stored/viewer", "cached")
    cached = cluster.start_viewer("film", name="cached")
    errors += compare_files(cached, read_source_files("film"))
    if (statistics := cached.stop_with_statistics())["piece_count"]:
        errors.append(f"the stored cache was not used: {statistics}")
    return not errors, f"errors: {errors}"


run_test(check_titles, seconds=50, cores=1, variants=("first",))
