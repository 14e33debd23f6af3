"""An origin that changes after the publication gives a player an error that names the cause, never
other bytes, and makes `status` fail until it is repaired. `publish` refuses one that is unusable.
"""

import time

from harness.content import write_random_file
from harness.script import run_test
from harness.waiting import poll_until
from hosts import ROOT, Nginx, find_leaks, start_cluster

FILE_BYTES = 6_000_000
TOKEN = "token0of0the0cdn"
TOKEN_CHECK = f'if ($arg_token != "{TOKEN}") {{ return 403; }}'


def check_faults():
    nginx, other = Nginx("127.0.30.1", TOKEN_CHECK), Nginx("127.0.30.2")
    cluster = start_cluster()
    redirect = f"return 302 {other.url}$uri;"
    # By name: the text of the error, the origin's directives, and the file's new length.
    faults = {
        "changed": ("does not match its hash", "", FILE_BYTES),
        "longer": ("bytes instead of", "", FILE_BYTES + 1),
        "ranges": ("ignores byte ranges", "max_ranges 0;", 0),
        "redirect": ("not among the title's allowed hosts", redirect, 0),
    }
    problems = []
    for name, (text, directives, byte_count) in faults.items():
        content = write_random_file(ROOT / name, FILE_BYTES)
        url = f"{nginx.url}/{name}?token={TOKEN}"
        cluster.run_sowatch("publish", url, "--bitrate", 4)
        nginx.start_server(f"{TOKEN_CHECK} {directives}")
        if byte_count:
            write_random_file(ROOT / name, byte_count, "other")
        result = cluster.run_sowatch("publish", url, "--bitrate", 4, check=False)
        expected = "already published" if byte_count else text
        if not result.returncode or expected not in result.stderr or TOKEN in result.stderr:
            problems.append(f"{name}: publish says {result.stderr}")
        viewer = cluster.start_viewer(name)
        start_time = time.monotonic()
        status, body = viewer.read_range(3_000_000, 100_000)
        if status != 502 or text not in body.decode() or time.monotonic() - start_time > 10:
            problems.append(f"{name}: the player gets status {status}, {body[:300]!r}")
        result = cluster.print_status()
        alerts = cluster.trackers[2].fetch_metrics()["sowatch_tracker_origin_faults"]
        if result.returncode != 3 or text not in result.stdout or alerts != 1:
            problems.append(f"{name}: no alert")
        write_random_file(ROOT / name, FILE_BYTES)
        nginx.start_server(TOKEN_CHECK)
        if viewer.read_file() != (200, content):
            problems.append(f"{name}: no recovery")
        if not poll_until(lambda: cluster.require_status()["is_ready"], 20):
            problems.append(f"{name}: the alert stays")
        viewer.stop_process()
    if "/redirect" in other.access_log.read_text():
        problems.append("a host that was not named got a request")

    nginx.start_server(f"{TOKEN_CHECK} {redirect}")
    cluster.run_sowatch("publish", url, "--allow-host", other.url.removeprefix("http://"))
    if cluster.read_title(name) != content or TOKEN in other.access_log.read_text():
        problems.append("an allowed redirect fails, or carries the token")
    problems += find_leaks(TOKEN)
    return not problems, f"problems: {problems}"


run_test(check_faults, seconds=100, cores=2)
