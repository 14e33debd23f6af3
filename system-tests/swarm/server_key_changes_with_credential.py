"""swarm-1: a server that restarted with a renewed credential serves during a tracker outage.

The server's credential is renewed as docs/runbook.md says, and the server is restarted on the same
address. It registers, and a viewer plays from it. Then the tracker is killed. The playing viewer
must go on, and a new viewer must open another title, since the server is in both descriptors, is
reachable and has free slots. With --control, the credential is not renewed.
"""

import signal
import time

from harness.drivers import ViewerHost, find_events
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, read_clock, wait_until
from topology import publish_title, start_cluster

OUTAGE_SECONDS = 75


def check_direct_path():
    cluster = start_cluster()
    server = cluster.servers[1]
    publish_title(cluster, "film", 60)
    publish_title(cluster, "short", 2)
    host = ViewerHost(cluster)
    host.start_viewer("playing", "short", address="10.77.10.1")
    # The account service has now located both titles.
    host.open_title("playing", "film")
    host.send_command("play", "playing")
    if not IS_CONTROL:
        cluster.run_sowatch(
            "token",
            "server",
            "--id",
            "1",
            "--key-file",
            "cluster.keys",
            "--output",
            server.directory / "server-1.credential",
        )
        log_message("renewed the server's credential")
    time.sleep(5)
    server.stop_process(signal.SIGTERM)
    server.start_process()
    server.wait_until_ready()
    restart_time = read_clock()
    wait_until(
        lambda: find_events("transfer", "playing", restart_time, outcome="VERIFIED"),
        "piece after the restart",
    )
    time.sleep(10)

    cluster.trackers[1].stop_process()
    outage_start = read_clock()
    log_message("the restarted server has delivered pieces; killed the tracker")
    host.send_command("start", "new", address="10.77.10.2")
    while read_clock() < outage_start + OUTAGE_SECONDS:
        if not find_events("opened", "new"):
            host.send_command("open", "new", title="short")
        time.sleep(5)
    errors = find_events("command_error", "new")
    if errors:
        print("openTitle:", errors[-1]["text"])
    is_opened = bool(find_events("opened", "new"))
    last_start, last_read = (
        find_events("read_start", "playing")[-1],
        find_events("read", "playing")[-1],
    )
    blocked_seconds = (
        read_clock() - last_start["time"] if last_start["piece"] != last_read["piece"] else 0
    )
    return is_opened and blocked_seconds < 4, (
        f"{len(errors)} of {len(errors) + is_opened} attempts to open a title failed, and the "
        f"playing viewer has been blocked for {blocked_seconds:.0f} s; expected an open title and "
        "under 4 s"
    )


run_test(check_direct_path, seconds=170, cores=0.5)
