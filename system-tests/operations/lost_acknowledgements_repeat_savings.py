"""repeated-report: each ISP's row has exactly its viewer's bytes, and no bound of duplicates.

Two viewers in two ISPs read a title from an origin while no reply of a tracker reaches them. Once
the shard's leader has their reports, it is paused until another tracker leads, and the replies pass
again. With --control, no tracker is paused.
"""

import json
import signal
import time

from harness.cluster import Cluster
from harness.content import write_random_file
from harness.maps import create_cost_map, create_network_map, publish_maps
from harness.network import set_firewall
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition, wait_until
from origins.hosts import ROOT, Nginx
from savings_support import PROMETHEUS_URL, fetch_report, start_prometheus

TITLE_BYTES = 8_000_000
ADDRESSES = {"acme": "127.0.1.1", "other": "127.0.2.1"}
PIDS = {f"{isp}:a": [f"{address}/32"] for isp, address in ADDRESSES.items()}
# A report has whole kibibytes.
TOLERANCE_BYTES = 2_048


def check_report() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1, prometheus_url=PROMETHEUS_URL)
    trackers = cluster.start_trackers()
    start_prometheus(trackers)
    cluster.start_followers(0)
    publish_maps(trackers[0], create_network_map(PIDS), create_cost_map(PIDS, lambda a, b: 1))
    content = write_random_file(ROOT / "film", TITLE_BYTES)
    cluster.run_sowatch("publish", f"{Nginx('127.0.30.1').url}/film", "--bitrate", 2)
    cluster.account.wait_for_descriptor("film")
    viewers = {
        isp: cluster.start_viewer("film", "--local-address", address, "--slots", 0)
        for isp, address in ADDRESSES.items()
    }
    time.sleep(3)
    leader = cluster.wait_for_leader("shard-0")
    sources = ", ".join(tracker.address for tracker in trackers)
    targets = ", ".join(ADDRESSES.values())
    set_firewall(f"ip saddr {{ {sources} }} ip daddr {{ {targets} }} meta l4proto udp drop")
    for viewer in viewers.values():
        require_condition(viewer.read_file()[1] == content, "the title does not play")

    def has_reports() -> bool:
        names = [name for name in leader.fetch_metrics() if 'measure="origin_bytes"' in name]
        return all(any(f'isp="{isp}"' in name for name in names) for isp in ADDRESSES)

    wait_until(has_reports, "both viewers' reports at the leader", 60, 0.1)
    if not IS_CONTROL:
        leader.send_signal(signal.SIGSTOP)
        time.sleep(4)
        leader.send_signal(signal.SIGCONT)
    set_firewall()
    time.sleep(30)
    statistics = {isp: viewer.stop_with_statistics() for isp, viewer in viewers.items()}
    time.sleep(15)
    arguments = ["report", "savings", "--json", "--by", "isp"]
    rows = json.loads(cluster.run_sowatch(*arguments).stdout)["rows"]
    reported = {row["name"]: (int(row["origin_bytes"]), row["startup_count"]) for row in rows}
    expected = {isp: int(each["server_bytes"]) for isp, each in statistics.items()}
    bound = fetch_report(cluster, "1h").get("possible_duplicates")
    is_exact = reported.keys() == expected.keys() and all(
        abs(byte_count - expected[isp]) < TOLERANCE_BYTES and startup_count == 1
        for isp, (byte_count, startup_count) in reported.items()
    )
    return is_exact and not bound, f"reported {reported}, received {expected}, bound {bound}"


run_test(check_report, seconds=110, cores=1)
