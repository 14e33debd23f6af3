"""catalogue-15: a server that moves from a restore drill to production makes production delete a
title on every server.

A cluster with another `cluster_id` is restored from a backup, with the same keys as the runbook
says. A title is deleted there. Its server then joins the production cluster, whose title must stay.
With --control, the server's `.catalogue-2.gz` is removed before it moves.
"""

import signal
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.content import list_title_files, write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, log_message
from topology import start_cluster


def check_production_title():
    cluster = start_cluster()
    cluster.start_server(1)
    cluster.start_account_service()
    expected_content = write_random_file("film", 3_000_000)
    cluster.run_sowatch("publish", "film", "--bitrate", 4)
    cluster.run_sowatch("backup", "backup.zip")

    drill = Cluster("drill-", tracker_network="127.0.11", cluster_id="drill", shard_count=1)
    drill.add_trackers(1)
    drill.found_cluster("backup.zip")
    server = drill.start_server(2)
    drill.run_sowatch("title", "delete", "film")
    time.sleep(8)
    server.stop_process(signal.SIGTERM)
    drill.stop_processes()
    if cluster.read_title("film") != expected_content:
        raise SetupError("film does not play in production after the drill")

    if IS_CONTROL:
        Path("content-2/.catalogue-2.gz").unlink()
    server.config["trackers"] = cluster.servers[1].config["trackers"]
    server.start_process()
    time.sleep(30)
    content = cluster.read_title("film")
    log_message(f"production catalogue: {cluster.list_titles()}")
    log_message(f"watch: {'plays' if content == expected_content else content[:200]}")
    return (
        content == expected_content,
        f"production's server 1 has {len(list_title_files('content-1'))} of 1 title files",
    )


run_test(check_production_title, seconds=120)
