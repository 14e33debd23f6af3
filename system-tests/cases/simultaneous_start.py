"""Viewers that start a new title together come to fetch it from each other.

In the simulator, 2,000 viewers join at piece 0 within 1 s, or within 60 s for the control. From 40
to 100 s after the first join, peers must supply at least half of the bytes.
"""

from harness.lab import Lab
from harness.script import run_test
from harness.waiting import require_condition

SCENARIO = """warm_up: 30s
duration: 120s
network: {isps: 3, largest_isp_share: 0.5, groups: 30, groups_per_metro: 5}
catalogue: {titles: 10}
servers:
  classes: {standard: {clusters: 3, machines: 1, slots: 1000, uplink_mbit: 10000, in_isp_share: 1}}
  placement: {everywhere_share: 1, clusters_per_title: 3}
viewers: {count: 50}
trackers: {count: 3, shards: 3}
timeline:
  - {at: 0s, event: publish_title, name: premiere, pieces: 900, piece_bytes: 2000000,
     bitrate_mbit: 4}
  - {at: 20s, event: join, viewers: 2000, over: JOIN_DURATION, select: {title: premiere}, piece: 0}
"""


def measure_server_share(join_duration):
    lab = Lab(None, SCENARIO.replace("JOIN_DURATION", join_duration), "-Xmx1g", mode="sim")
    report = lab.wait_for_report()
    require_condition(lab.popen.returncode == 0, f"the lab exited with {lab.popen.returncode}")
    shares = report["diagnostics"]["cohorts"]["title_premiere"]["series"]["server_share"][-6:]
    return sum(shares) / len(shares)


def check_server_share():
    print(f"server share with joins over 60 s (control): {measure_server_share('60s'):.0%}")
    server_share = measure_server_share("1s")
    return (
        server_share <= 0.5,
        f"server share with joins over 1 s: {server_share:.0%}; expected at most 50%",
    )


run_test(check_server_share, seconds=30)
