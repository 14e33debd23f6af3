"""equivalent-name: a lost withdrawal misses the trackers' title of a canonically equivalent name.

The lost title's name has a decomposed accent, and the one published after the restore a composed
one. With --control, both are decomposed.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until
from topology import (
    BACKUP_FILE,
    restore_trackers,
    run_catalogue_command,
    start_cluster,
    start_services,
)

DECOMPOSED_NAME, COMPOSED_NAME = "cafe\u0301", "caf\u00e9"


def check_import():
    cluster = start_cluster()
    server = cluster.start_server()
    cluster.run_sowatch("backup", BACKUP_FILE)
    cluster.publish_title(DECOMPOSED_NAME, 300_000, "--bitrate", 4, file_name="film.bin")
    cluster.run_sowatch("policy", "withdraw-title", DECOMPOSED_NAME)
    time.sleep(3)
    server.stop_process()
    restore_trackers(cluster)
    name = DECOMPOSED_NAME if IS_CONTROL else COMPOSED_NAME
    cluster.publish_title(name, 300_000, "--bitrate", 4, file_name="film.bin")
    start_services(server)
    wait_until(lambda: cluster.call_api("GET", "/v1/catalogue/divergence"), "the report")
    run_catalogue_command(cluster, "import")
    titles = cluster.list_titles()
    states = [state for _, _, state in titles]
    return states == ["withdrawn"], f"the titles are {titles!a}, expected one withdrawn title"


run_test(check_import, seconds=60, cores=0.5)
