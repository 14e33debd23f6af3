"""The manifest of a title with an origin is as durable as its registration: it survives the loss of
each tracker's disk in turn, damage, and a restore from a backup. Replacing such a title needs no
server either.
"""

from harness.content import write_random_file
from harness.script import run_test
from harness.waiting import poll_until, wait_until
from hosts import ROOT, Nginx, start_cluster


def check_durability():
    nginx = Nginx("127.0.30.1")
    cluster = start_cluster()
    options = ["--name", "film", "--bitrate", 4]
    write_random_file(ROOT / "first", 3_000_000)
    content = write_random_file(ROOT / "second", 5_000_000)
    cluster.run_sowatch("publish", f"{nginx.url}/first", *options)
    cluster.run_sowatch("publish", f"{nginx.url}/second", *options, "--replace", "--keep-hours", 0)
    problems = []

    def check_playback(step):
        cluster.account.stop_process()  # It has the manifest in memory.
        cluster.account.start_process()
        cluster.account.wait_until_ready()
        if (result := cluster.read_title("film")) != content:
            problems.append(f"{step}: {result[:200]!r}")

    check_playback("replacement")
    if not poll_until(lambda: cluster.list_titles()[0][2] == "deleted", 20, 1):
        problems.append("the replaced title stays")
    for tracker in cluster.trackers.values():
        tracker.destroy_node()
        tracker.start_process()
        cluster.wait_until_ready()
        wait_until(lambda: cluster.require_status()["is_ready"], "a ready cluster")
    check_playback("new disks")
    for file in cluster.trackers[1].directory.rglob("*.manifest.gz"):
        file.write_bytes(file.read_bytes()[:-20])
    check_playback("a damaged copy")
    cluster.run_sowatch("backup", "backup.zip")
    cluster.destroy_trackers()
    cluster.found_cluster("backup.zip")
    cluster.trackers[1].destroy_node()
    check_playback("a restore")
    return not problems, f"problems: {problems}"


run_test(check_durability, seconds=90, cores=2)
