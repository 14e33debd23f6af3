"""catalogue-8: a server reports ID.title as the catalogue's title ID without comparing its manifest
with the digest.

A trial cluster publishes a title to server 2. The trial ends, and a new cluster with new keys is
founded. Its first title is published to server 1, and gets id 0 too. Server 2 joins it with its
content directory and `copied_titles: ['*']`, and must not be listed with the trial's file. After
`catalogue discard` it must copy the new title, and keep the trial's file.
--variant joined-first: server 2 joins, and its records are discarded, before the publish.
With --control, server 2 starts with an empty directory.
"""

import hashlib
import shutil
import signal
import time

from harness.cluster import delete_secrets
from harness.content import write_random_file
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.server import fetch_title_resource
from harness.waiting import log_message, require_condition, wait_until
from topology import log_title_metrics, start_cluster


def verify_listed_manifests(cluster):
    """Returns, for each server in the descriptor of film, whether it has the right manifest."""
    descriptor = cluster.account.wait_for_descriptor("film")
    results = {}
    for server in descriptor["servers"]:
        _, manifest = fetch_title_resource(server["endpoint"], descriptor, "manifest")
        results[server["server_id"]] = (
            hashlib.sha256(manifest).hexdigest() == descriptor["manifest_digest"]
        )
    log_message(f"title {descriptor['title']['id']}: the manifest is right, by server: {results}")
    log_title_metrics(cluster.servers[2])
    return list(results.values())


def discard_trial(cluster):
    if not IS_CONTROL:
        wait_until(lambda: cluster.call_api("GET", "/v1/catalogue/divergence"), "the divergence")
        cluster.run_sowatch("catalogue", "discard")


def check_listed_servers():
    cluster = start_cluster("trial-", tracker_count=1, shard_count=1)
    cluster.start_server(2)
    trial_content = write_random_file("trial.bin", 9_000_000)
    cluster.run_sowatch("publish", "trial.bin", "--bitrate", 4, "--content-directory", "content-2")
    time.sleep(6)
    cluster.stop_processes()
    delete_secrets()
    if IS_CONTROL:
        shutil.rmtree("content-2")

    cluster = start_cluster()
    cluster.start_server(1)
    cluster.start_account_service()
    if VARIANT == "joined-first":
        cluster.start_server(2, copied_titles=["*"])
        discard_trial(cluster)
    expected_content = write_random_file("film", 8_000_000)
    cluster.run_sowatch("publish", "film", "--bitrate", 4)
    results = []
    if VARIANT != "joined-first":
        require_condition(cluster.list_titles()[0][0] == 0, "film did not get id 0")
        cluster.start_server(2, copied_titles=["*"])
        time.sleep(30)
        results += verify_listed_manifests(cluster)
        discard_trial(cluster)
    time.sleep(30)
    results += verify_listed_manifests(cluster)

    cluster.servers[1].stop_process(signal.SIGTERM)
    is_copied = cluster.read_title("film") == expected_content
    is_kept = IS_CONTROL or cluster.servers[2].has_title_file(trial_content)
    figure = (
        f"{results.count(False)} of {len(results)} listed servers hold other content; film plays "
        f"from server 2: {is_copied}; the trial's file exists: {is_kept}"
    )
    return all(results) and is_copied and is_kept, figure


run_test(check_listed_servers, seconds=130, variants=["joined-first"])
