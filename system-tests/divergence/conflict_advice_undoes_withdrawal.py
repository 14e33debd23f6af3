"""advice-undoes: an import advises undoing the name's latest write, a withdrawal, although neither
history has an undo.

The lost history replaced the title, and the operator withdraws it during the divergence. With
--control, the withdrawal follows the import.
"""

import time

from harness.script import IS_CONTROL, run_test
from topology import (
    BACKUP_FILE,
    publish_title,
    restore_trackers,
    run_catalogue_command,
    start_cluster,
    wait_for_report,
)


def check_advice():
    cluster = start_cluster()
    cluster.start_server()
    publish_title(cluster, "film")
    cluster.run_sowatch("backup", BACKUP_FILE)
    publish_title(cluster, "film", "--replace", edition=2)
    time.sleep(7)
    restore_trackers(cluster)
    wait_for_report(cluster, "film")
    if not IS_CONTROL:
        cluster.run_sowatch("policy", "withdraw-title", "film")
    commands = run_catalogue_command(cluster, "import")["film"]["commands"]
    return not any("--undo" in each for each in commands), f"the import advises {commands}"


run_test(check_advice, seconds=50, cores=0.5)
