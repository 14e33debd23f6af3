"""discard-withdrawal: a discard ends a withdrawal that the trackers acknowledged after the loss.

Server 1 has a lost title, and server 2 also its replacement. The operator withdraws the name and
discards server 1's report. Then server 2 returns, and its report is imported. With --control, the
first report is imported too.
"""

import time

from harness.script import IS_CONTROL, run_test
from topology import (
    BACKUP_FILE,
    identify_playback,
    publish_title,
    restore_trackers,
    run_catalogue_command,
    start_cluster,
    start_services,
    stop_services,
    wait_for_report,
)


def check_withdrawal():
    cluster = start_cluster()
    first, second = (cluster.start_server(each, copied_titles=["*"]) for each in (1, 2))
    account = cluster.start_account_service()
    cluster.run_sowatch("backup", BACKUP_FILE)
    contents = {"edition 1": publish_title(cluster, "film")}
    account.wait_for_descriptor("film", 2)
    first.stop_process()
    contents["edition 2"] = publish_title(
        cluster, "film", "--replace", "--content-directory", second.content_directory, edition=2
    )
    time.sleep(8)
    account.wait_for_descriptor("film", 1)
    stop_services(second, account)
    restore_trackers(cluster)
    start_services(first)
    wait_for_report(cluster, "film")
    cluster.run_sowatch("policy", "withdraw-title", "film", check=False)
    run_catalogue_command(cluster, "import" if IS_CONTROL else "discard")
    start_services(second, account)
    wait_for_report(cluster, "film", 2)
    results = [identify_playback(cluster, "film", contents)]
    run_catalogue_command(cluster, "import")
    time.sleep(8)
    results.append(identify_playback(cluster, "film", contents))
    is_stopped = not contents.keys() & results
    return is_stopped, f"before and after the import, a viewer gets {results}"


run_test(check_withdrawal, seconds=100, cores=0.5)
