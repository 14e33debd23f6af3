"""A rollback of all disks loses no acknowledged write unreported, stops no viewer, and keeps the
names of the followers that have not confirmed a withdrawal.

A client registers and withdraws titles throughout. Server 2 and account service 2 are paused. With
--control, the trackers restart with their current disks.
"""

import itertools
import shutil
import signal
import threading
import time

from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until
from topology import (
    Player,
    publish_title,
    run_catalogue_command,
    start_cluster,
    start_services,
    stop_services,
)


def check_rollback():
    cluster = start_cluster(3)
    trackers = list(cluster.trackers.values())
    cluster.start_followers(2)
    paused_followers = [cluster.servers[2], cluster.start_account_service()]
    publish_title(cluster, "film")
    publish_title(cluster, "recalled")
    stop_services(*trackers)
    for tracker in trackers:
        shutil.copytree(tracker.data_directory, tracker.directory / "old")
    start_services(*trackers)
    content = publish_title(cluster, "film", "--replace", edition=2, byte_count=100_000_000)
    time.sleep(10)
    player = Player(cluster, "film", content)
    for follower in paused_followers:
        follower.send_signal(signal.SIGSTOP)
    cluster.run_sowatch("policy", "withdraw-title", "recalled", "--wait", 0)
    states, is_writing, is_done = {}, threading.Event(), threading.Event()

    def write_titles():
        for number in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count()):
            is_writing.wait()
            name, tracker = f"title-{number}", trackers[number % 3]
            if tracker.call_api("POST", "/v1/titles", create_registration(name))[0] == 200:
                states[name] = {"available"}
                if number % 2:
                    status = tracker.call_api("PUT", f"/v1/policy/withdrawn-titles/{name}")[0]
                    states[name] = {"withdrawn"} if status == 200 else {"available", "withdrawn"}
            time.sleep(0.2)

    writer = threading.Thread(target=write_titles, daemon=True)
    writer.start()
    is_writing.set()
    time.sleep(10)
    is_writing.clear()
    time.sleep(8)  # A write that no follower has polled has no other copy.
    stop_services(*trackers)
    if not IS_CONTROL:
        for tracker in trackers:
            tracker.erase_data()
            shutil.copytree(tracker.directory / "old", tracker.data_directory)
    is_writing.set()
    start_services(*trackers)
    time.sleep(20)
    run_catalogue_command(cluster, "import")
    time.sleep(15)
    is_done.set()
    writer.join()

    def list_unconfirmed_ids():
        followers = cluster.call_api("GET", "/v1/catalogue/unconfirmed", name="recalled")
        return [follower["follower_id"] for follower in followers]

    named_ids = list_unconfirmed_ids()
    cluster.print_status()
    cluster.run_sowatch("catalogue", "forget", named_ids[0])
    log_message(f"after forget: {list_unconfirmed_ids()}")
    for follower in paused_followers:
        follower.send_signal(signal.SIGCONT)
    is_confirmed = poll_until(lambda: not list_unconfirmed_ids(), 30)
    time.sleep(10)
    actual_states = {name: state for _, name, state in cluster.list_titles()}
    lost_names = [name for name, each in states.items() if actual_states.get(name) not in each]
    exit_status = cluster.print_status().returncode
    return (
        not (lost_names or player.count_failures() or exit_status)
        and len(named_ids) == 2
        and is_confirmed,
        f"{len(lost_names)} of {len(states)} titles lost a write; {player.count_failures()} of"
        f" {len(player.reads)} reads failed; named: {named_ids}; confirmed later: {is_confirmed};"
        f" status exits with {exit_status}",
    )


run_test(check_rollback, seconds=130, cores=2)
