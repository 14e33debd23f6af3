"""catalogue-8: a server reports ID.title as the catalogue's title ID without comparing its manifest
with the digest.

A trial cluster publishes a title to server 2. The trial ends, and a new cluster with new keys is
founded. Server 2 joins it with its content directory and `copied_titles: ['*']`. The new cluster's
first title is published to server 1, and gets id 0 too. Server 2 must copy that title, or must not
be listed for it.
With --control, server 2 starts with an empty directory.
"""

import hashlib
import shutil
import signal
import time
from pathlib import Path

from harness.cluster import delete_secrets
from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.server import fetch_title_resource
from harness.waiting import log_message
from topology import log_title_metrics, start_cluster


def check_listed_servers():
    cluster = start_cluster("trial-", tracker_count=1, shard_count=1)
    cluster.start_server(2)
    write_random_file("trial.bin", 9_000_000)
    cluster.run_sowatch("publish", "trial.bin", "--bitrate", 4, "--content-directory", "content-2")
    time.sleep(6)
    cluster.stop_processes()
    delete_secrets()
    if IS_CONTROL:
        shutil.rmtree("content-2")

    cluster = start_cluster()
    cluster.start_server(1)
    cluster.start_server(2, copied_titles=["*"])
    cluster.start_account_service()
    expected_content = write_random_file("film", 8_000_000)
    cluster.run_sowatch("publish", "film", "--bitrate", 4)
    time.sleep(30)

    descriptor = cluster.account.fetch_descriptor("film")[1]
    wrong_count = 0
    for server in descriptor["servers"]:
        _, manifest = fetch_title_resource(server["endpoint"], descriptor, "manifest")
        is_correct = hashlib.sha256(manifest).hexdigest() == descriptor["manifest_digest"]
        status, piece = fetch_title_resource(server["endpoint"], descriptor, "pieces/0")
        origin = "trial.bin" if Path("trial.bin").read_bytes().startswith(piece) else "film"
        log_message(
            f"listed server {server['server_id']}: correct manifest {is_correct}; piece 0:"
            f" {status}, from {origin}"
        )
        wrong_count += not is_correct
    log_title_metrics(cluster.servers[2])
    cluster.servers[1].stop_process(signal.SIGTERM)
    content = cluster.read_title("film")
    log_message(
        "without server 1: status exits with"
        f" {cluster.run_sowatch('status', check=False).returncode}"
    )
    log_message(
        f"without server 1: watch {'plays' if content == expected_content else content[:200]}"
    )
    return (
        wrong_count == 0,
        f"{wrong_count} of {len(descriptor['servers'])} listed servers hold other content",
    )


run_test(check_listed_servers, seconds=90)
