"""catalogue-9: `publish` overwrites another cluster's intact title file if that was copied without
its modification time.

The content directory of a cluster is moved to a new disk with `cp -r`; the server hashes the title,
and it plays. Then `publish` runs with that directory, but with the trackers of a newly founded
cluster, whose first title id is 0 too. It must refuse, as it does for a sealed file. With
--control, the directory is copied with `cp -a`.
"""

import shutil
import subprocess
from pathlib import Path

from harness.cluster import delete_secrets
from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import start_cluster


def check_title_file():
    cluster = start_cluster(tracker_count=1, shard_count=1)
    expected_content = write_random_file("film", 5_000_000)
    cluster.run_sowatch("publish", "film", "--bitrate", 4, "--content-directory", "old-disk")
    subprocess.run(["cp", "-a" if IS_CONTROL else "-r", "old-disk", "content-1"], check=True)
    shutil.rmtree("old-disk")
    cluster.start_server(1)
    cluster.start_account_service()
    if cluster.read_title("film") != expected_content:
        raise SetupError("film does not play from the copied directory")
    cluster.stop_processes()
    delete_secrets()

    cluster = start_cluster("second-", tracker_count=1, shard_count=1)
    write_random_file("test-clip", 100_000)
    cluster.run_sowatch("publish", "test-clip", check=False)
    file_count = sum(
        path.read_bytes().endswith(expected_content)
        for path in Path("content-1").iterdir()
        if path.is_file()
    )
    return file_count == 1, f"{file_count} files hold the first cluster's title; expected 1"


run_test(check_title_file, seconds=30)
