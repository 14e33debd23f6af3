"""Lost writes can be imported after key rotations before the loss and during the divergence.

Server 2 is stopped before the first rotation, so only a removed key has signed its records. With
--control, the keys are not rotated.
"""

import time

from harness.cluster import KEY_FILE
from harness.script import IS_CONTROL, run_test
from harness.tracker import OPERATOR_CREDENTIAL_FILE
from topology import (
    BACKUP_FILE,
    identify_playback,
    publish_title,
    restore_trackers,
    run_catalogue_command,
    start_cluster,
    start_services,
    wait_for_report,
)


def rotate_keys(cluster, key_id):
    def run_key_command(*arguments):
        cluster.run_sowatch(*arguments, "--key-file", KEY_FILE)

    for step in (["add"], ["activate", key_id], ["remove", key_id - 1]):
        run_key_command("keys", *step)
        cluster.trackers[1].install_file(KEY_FILE)
        time.sleep(6)
        run_key_command("keys", "account", "--output", "account.keys")
        cluster.account.install_file("account.keys")
        run_key_command("keys", "access", "--output", "access.keys")
        run_key_command("token", "operator", "--output", OPERATOR_CREDENTIAL_FILE)
        for server_id, server in cluster.servers.items():
            credential_file = server.config["credential_file"]
            run_key_command("token", "server", "--id", server_id, "--output", credential_file)
            server.install_file(credential_file)
            server.install_file("access.keys")
        time.sleep(6)


def check_import():
    cluster = start_cluster()
    cluster.start_server(1)
    late_server = cluster.start_server(2)
    cluster.start_account_service()
    publish_title(cluster, "film")
    cluster.run_sowatch("backup", BACKUP_FILE)
    contents = {"edition 2": publish_title(cluster, "film", "--replace", edition=2)}
    publish_title(cluster, "recalled")
    time.sleep(7)
    late_server.stop_process()
    cluster.run_sowatch("policy", "withdraw-title", "recalled", "--wait", 0)
    expected_titles = cluster.list_titles()
    if not IS_CONTROL:
        rotate_keys(cluster, 2)
    time.sleep(7)
    restore_trackers(cluster)
    wait_for_report(cluster, "film", 2)
    if not IS_CONTROL:
        rotate_keys(cluster, 3)
    start_services(late_server)
    wait_for_report(cluster, "film", 3)
    results = [identify_playback(cluster, "film", contents)]
    run_catalogue_command(cluster, "import")
    time.sleep(12)
    results.append(identify_playback(cluster, "film", contents))
    titles, exit_status = cluster.list_titles(), cluster.print_status().returncode
    return (
        titles == expected_titles and results == ["edition 2"] * 2 and exit_status == 0,
        f"titles: {titles}; viewers get {results}; status exits with {exit_status}",
    )


run_test(check_import, seconds=220, cores=0.5)
