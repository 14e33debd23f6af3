"""restore-3: a `publish` that is waiting when `node recover` runs must not cost an earlier title
its id or its file.

One tracker is partitioned while `film` is published, and the other two are then lost for good. A
`publish` of `episode` is waiting for the control group when the recovery starts. Afterwards `film`
must play, and be reported as diverged. After `catalogue import` it must be in the catalogue, and it
and an acknowledged `episode` must play.
--variant unsealed: the file of `film` has a new modification time, as after a copy without its
times.
With --control, the `publish` starts after `node recover` has returned.
"""

import time

from harness.content import write_random_file
from harness.processes import describe_result
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import log_message, wait_until
from topology import (
    TITLE_BYTES,
    create_cluster,
    is_divergence_reported,
    publish_title,
)


def check_title_after_recovery():
    cluster = create_cluster()
    trackers = cluster.start_trackers()
    leader = cluster.wait_for_leader()
    survivor = next(each for each in reversed(trackers) if each is not leader)
    lost_trackers = [each for each in trackers if each is not survivor]
    server = cluster.start_server(1)
    account = cluster.start_account_service()
    publish_title(cluster, "series")

    cluster.partition_trackers(survivor)
    cluster.selected_trackers = lost_trackers
    contents = {
        "film": publish_title(cluster, "film"),
        "episode": write_random_file("episode", TITLE_BYTES),
    }
    if VARIANT == "unsealed":
        (server.content_directory / "1.title").touch()
    account.wait_for_descriptor("film")
    time.sleep(12)  # The server and the account service poll the catalogue.
    for tracker in lost_trackers:
        tracker.destroy_node()
    cluster.selected_trackers = [survivor]
    time.sleep(5)

    def start_publish():
        return cluster.start_sowatch("publish", "episode", "--bitrate", 4)

    if not IS_CONTROL:
        publisher = start_publish()
        wait_until(
            lambda: any(server.content_directory.glob("*.staging")), "the staged copy of episode"
        )
        time.sleep(0.5)
    cluster.run_sowatch(
        "node", "recover", *(each.node_id for each in lost_trackers), "--accept-data-loss"
    )
    if IS_CONTROL:
        publisher = start_publish()
    result = publisher.wait_for_exit(90)
    log_message(f"publish episode: {describe_result(result)}")
    if result.returncode != 0:
        del contents["episode"]
    time.sleep(20)

    is_playable = cluster.read_title("film") == contents["film"]
    is_reported = is_divergence_reported(cluster, "film")
    print(cluster.run_sowatch("catalogue", "import", check=False).stdout)
    time.sleep(10)  # The server and the account service poll the catalogue.
    records = survivor.list_records()
    log_message(f"the catalogue is {records}")
    available_names = [name for _, name, state in records if state == "available"]
    lost_names = [
        name
        for name, content in contents.items()
        if name not in available_names or cluster.read_title(name) != content
    ]
    figure = (
        f"after the recovery, film plays: {is_playable}, and is reported as diverged:"
        f" {is_reported}; titles lost after the import: {lost_names}; film's file exists:"
        f" {server.has_title_file(contents['film'])}"
    )
    return is_playable and is_reported and not lost_names, figure


run_test(check_title_after_recovery, seconds=110, variants=["unsealed"])
