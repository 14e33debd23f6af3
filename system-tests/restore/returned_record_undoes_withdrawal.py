"""restore-5: a server's records must not undo a withdrawal and a deletion that were acknowledged
after the restore.

Two titles are replaced after the backup. The trackers' disks are lost while the server is down, as
after a site's power loss. The operator restores, withdraws one name and deletes the other. The
server then starts with the replacements, which the trackers lack. Both must be reported as
diverged. Neither name may play, before or after `catalogue import`, and the replacements' files
must survive.
With --control, the server starts and its records are imported before the withdrawal and the
deletion, which then removes one of the files.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until
from topology import create_cluster, is_divergence_reported, publish_title

NAMES = ("withdrawn-film", "deleted-film")
WITHDRAWAL_SECONDS = 60


def list_playing_names(cluster):
    playing_names = []
    for name in NAMES:
        viewer = cluster.start_viewer(name)
        if viewer.read_range(0, 1_000)[0] == 206:
            playing_names.append(name)
        viewer.stop_process()
    log_message(f"the catalogue is {cluster.list_titles()}; playing: {playing_names}")
    return playing_names


def check_titles_stay_stopped():
    cluster = create_cluster()
    cluster.start_trackers()
    server = cluster.start_server()
    for name in NAMES:
        publish_title(cluster, name)
    cluster.run_sowatch("backup", "backup.zip")
    replacements = [
        publish_title(cluster, name, "--replace", file_name=f"{name}-2.bin") for name in NAMES
    ]
    time.sleep(8)  # The server polls the catalogue and stores it.

    server.stop_process()
    cluster.destroy_trackers()
    cluster.found_cluster("backup.zip")

    def start_server():
        """Returns whether both replacements are reported."""
        server.start_process()
        return poll_until(
            lambda: all(is_divergence_reported(cluster, name) for name in NAMES), 90, 2
        )

    if IS_CONTROL:
        is_reported = start_server()
        cluster.run_sowatch("catalogue", "import")
    cluster.run_sowatch("policy", "withdraw-title", "withdrawn-film")
    cluster.run_sowatch("title", "delete", "deleted-film")
    if not IS_CONTROL:
        is_reported = start_server()
    cluster.start_account_service()
    time.sleep(WITHDRAWAL_SECONDS)
    playing_names = list_playing_names(cluster)
    if is_reported and not IS_CONTROL:
        print(cluster.run_sowatch("catalogue", "import").stdout)
        time.sleep(WITHDRAWAL_SECONDS)
        playing_names += list_playing_names(cluster)

    file_count = sum(server.has_title_file(content) for content in replacements)
    expected_file_count = 1 if IS_CONTROL else 2
    figure = (
        f"stopped titles that play: {playing_names}; the replacements were reported as"
        f" diverged: {is_reported}; {file_count} of {expected_file_count} of their files exist"
    )
    return not playing_names and is_reported and file_count == expected_file_count, figure


run_test(check_titles_stay_stopped, seconds=210)
