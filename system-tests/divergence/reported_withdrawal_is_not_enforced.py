"""reported-withdrawal: trackers that have a follower's report of a lost withdrawal let other
followers deliver the title.

After the restore, a server and an account service are added. The server shares the content
directory. The title must not play, and both must confirm the withdrawal. A discard then ends it.
With --control, the backup has the withdrawal.
"""

import time

from harness.script import IS_CONTROL, run_test
from topology import (
    BACKUP_FILE,
    identify_playback,
    publish_title,
    restore_trackers,
    start_cluster,
    wait_for_report,
)


def check_withdrawal():
    cluster = start_cluster()
    server = cluster.start_server()
    cluster.start_account_service()
    contents = {"the title": publish_title(cluster, "recalled")}
    if IS_CONTROL:
        cluster.run_sowatch("policy", "withdraw-title", "recalled")
    cluster.run_sowatch("backup", BACKUP_FILE)
    publish_title(cluster, "lost")
    cluster.run_sowatch("policy", "withdraw-title", "recalled")
    restore_trackers(cluster)
    wait_for_report(cluster, "lost", 2)
    cluster.start_server(2, content_directory=server.content_directory)
    account = cluster.start_account_service()
    time.sleep(10)
    named_count = cluster.print_status().stdout.count('confirmed the withdrawal of "recalled"')
    results = [identify_playback(cluster, "recalled", contents, account=account)]
    cluster.run_sowatch("catalogue", "discard")
    time.sleep(10)
    results.append(identify_playback(cluster, "recalled", contents, account=account))
    return (
        results[0] != "the title"
        and named_count == 0
        and (results[1] == "the title") != IS_CONTROL,
        f"status names {named_count} followers; before and after the discard: {results}",
    )


run_test(check_withdrawal, seconds=70, cores=0.5)
