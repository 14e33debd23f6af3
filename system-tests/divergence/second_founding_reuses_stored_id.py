"""inactive-ids: after a second founding, `publish` takes an id that its content directory uses.

The server has followed the first empty cluster, so its records are diverged, and it is stopped
during the second founding. With --control, it is stopped before the first.
"""

import time

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from topology import (
    publish_title,
    restore_trackers,
    run_catalogue_command,
    start_cluster,
    start_services,
    wait_for_report,
)


def check_publication():
    cluster = start_cluster()
    server = cluster.start_server()
    publish_title(cluster, "lost")
    time.sleep(7)
    if not IS_CONTROL:
        restore_trackers(cluster, None)
        wait_for_report(cluster, "lost")
        time.sleep(2)
    server.stop_process()
    restore_trackers(cluster, None)
    write_random_file("film", 300_000)
    result = cluster.run_sowatch("publish", "film", "--bitrate", 4, check=False)
    start_services(server)
    wait_for_report(cluster, "lost")
    conflicts = run_catalogue_command(cluster, "import")["lost"]["conflicts"]
    return (
        result.returncode == 0 and not conflicts,
        f"publish exits with {result.returncode}; the import's conflicts: {conflicts}",
    )


run_test(check_publication, seconds=70, cores=0.5)
