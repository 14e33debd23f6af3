"""advice-deletes: an import advises the deletion of a title that both histories have as available.

The lost history deleted a name and published it again. After the restore, and before the server
returns, the operator repeats those two commands, or with `same` only the publication, whose content
is then that of the deleted title. With --control, the lost history replaced the title instead.
"""

import shlex
import time

from harness.script import IS_CONTROL, VARIANT, run_test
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


def check_advice():
    cluster = start_cluster()
    server = cluster.start_server()
    cluster.run_sowatch("backup", BACKUP_FILE)
    publish_title(cluster, "film")
    edition = 1 if VARIANT == "same" else 2
    if not IS_CONTROL:
        cluster.run_sowatch("title", "delete", "film")
    publish_title(cluster, "film", "--replace", edition=edition)
    time.sleep(8)
    server.stop_process()
    restore_trackers(cluster)
    contents = {"the title": publish_title(cluster, "film", edition=edition)}
    start_services(server, cluster.add_account_service())
    wait_for_report(cluster, "film")
    commands = run_catalogue_command(cluster, "import")["film"]["commands"]
    states = cluster.list_titles()
    for command in commands:
        cluster.run_sowatch(*shlex.split(command)[1:], check=False)
    time.sleep(10)
    played = identify_playback(cluster, "film", contents)
    return (
        played == "the title",
        f"the import leaves {states} and advises {commands}; a viewer then gets: {played}",
    )


run_test(check_advice, seconds=70, cores=0.5, variants=("same",))
