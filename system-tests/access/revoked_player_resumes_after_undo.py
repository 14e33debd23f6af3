"""A player gets 403 within 60 s of a revocation, and plays again after its undo.

One viewer plays from a server, and one from an origin. A third, of another subject, must play
throughout. Later rounds stop the account service, stop the tracker, and pause the viewers.
"""

import signal
import time

from harness.content import write_random_file
from harness.script import run_test
from harness.waiting import poll_until, read_clock, require_condition
from origins.hosts import ROOT, Nginx
from topology import TITLE, start_cluster


def check_players():
    cluster, provider = start_cluster(tracker_count=1)
    cluster.publish_title(TITLE, 6_000_000, "--bitrate", 1)
    write_random_file(ROOT / "remote", 6_000_000)
    cluster.run_sowatch("publish", f"{Nginx('127.0.30.1').url}/remote", "--bitrate", 1)
    time.sleep(5)
    alice = provider.write_token("alice")
    viewers = [cluster.start_viewer(title, *alice) for title in (TITLE, "remote")]
    other = cluster.start_viewer(TITLE, *provider.write_token("bob"))
    require_condition(all(each.read_file()[0] == 200 for each in (*viewers, other)), "no playback")
    problems, figures = [], []

    def read_statuses():
        if other.read_range(0, 100, timeout_s=5)[0] != 206:
            problems.append("the other subject was stopped")
        return {viewer.read_range(0, 100, timeout_s=5)[0] for viewer in viewers}

    def await_status(expected, timeout_s):
        start_s = read_clock()
        if not poll_until(lambda: read_statuses() == {expected}, timeout_s, 0.5):
            problems.append(f"statuses {read_statuses()}, expected {expected}")
        figures.append(f"{expected} after {read_clock() - start_s:.0f} s")

    for stopped in (None, cluster.account, cluster.trackers[1], "pause"):
        if stopped is cluster.account:
            stopped.stop_process()
        if stopped == "pause":
            for viewer in viewers:
                viewer.send_signal(signal.SIGSTOP)
        cluster.run_sowatch("subject", "revoke", "alice")
        if stopped is cluster.trackers[1]:
            time.sleep(6)
            stopped.stop_process()
        if stopped == "pause":
            time.sleep(62)
            for viewer in viewers:
                viewer.send_signal(signal.SIGCONT)
        await_status(403, 0 if stopped == "pause" else 55)
        if stopped not in (None, "pause"):
            stopped.start_process()
            stopped.wait_until_ready()
        time.sleep(20)
        cluster.run_sowatch("subject", "revoke", "alice", "--undo")
        await_status(206, 60)
    return not problems, f"{figures}; problems: {problems}"


run_test(check_players, seconds=330, cores=1)
