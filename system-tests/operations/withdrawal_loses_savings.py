"""withdrawn-bytes: the report has the bytes and the start of a title that ends while it plays.

One title is withdrawn and another deleted, while their viewers read them at the bitrate.
With --control, both stay available.
"""

import json
import threading
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.viewer import Viewer
from harness.waiting import require_condition
from savings_support import PROMETHEUS_URL, start_prometheus

TITLE_BYTES, BYTES_PER_SECOND = 60_000_000, 500_000
COMMANDS = {"withdrawn": ["policy", "withdraw-title"], "deleted": ["title", "delete"]}
# A report has whole kibibytes.
TOLERANCE_BYTES = 2_048


def play_title(viewer: Viewer) -> None:
    for offset in range(0, TITLE_BYTES, BYTES_PER_SECOND):
        if viewer.read_range(offset, BYTES_PER_SECOND)[0] != 206:
            return
        time.sleep(1)


def check_report() -> tuple[bool, str]:
    cluster = Cluster(shard_count=2, serving_thread_count=1, prometheus_url=PROMETHEUS_URL)
    start_prometheus(cluster.start_trackers(1))
    cluster.start_followers(1)
    viewers = {}
    for name, command in COMMANDS.items():
        cluster.publish_title(name, TITLE_BYTES, "--bitrate", 4, "--piece-bytes", BYTES_PER_SECOND)
        cluster.account.wait_for_descriptor(name, 1)
        viewers[name] = cluster.start_viewer(name)
        require_condition(viewers[name].read_range(0, 1)[0] == 206, f"{name} does not play")
        threading.Thread(target=play_title, args=[viewers[name]], daemon=True).start()
        if not IS_CONTROL:
            cluster.run_sowatch(*command, name)
    time.sleep(30)
    expected = {
        name: int(viewer.stop_with_statistics()["server_bytes"]) for name, viewer in viewers.items()
    }
    time.sleep(12)
    report = json.loads(cluster.run_sowatch("report", "savings", "--json", "--by", "title").stdout)
    reported = {
        row["name"]: (int(row["server_bytes"]), row["startup_count"]) for row in report["rows"]
    }
    is_exact = reported.keys() == expected.keys() and all(
        abs(byte_count - expected[name]) < TOLERANCE_BYTES and startup_count == 1
        for name, (byte_count, startup_count) in reported.items()
    )
    bound = report.get("possible_duplicates")
    return is_exact and not bound, f"reported {reported}, received {expected}, bound {bound}"


run_test(check_report, seconds=80, cores=0.5)
