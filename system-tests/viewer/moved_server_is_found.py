"""announcement-source: a server that moves during a tracker outage is found at its new address.

Two servers hold a title, and the only tracker dies. The first server restarts on another address
of its host, twice. A descriptor must name each address within MAX_DELAY_S, and the title must then
play from that server alone.

With --control, both addresses are on the source address of the host's outgoing connections.
"""

import time
from pathlib import Path

from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, wait_until
from topology import start_cluster

MAX_DELAY_S = 45
ADDRESSES = (
    ["127.0.0.1:7510", "127.0.0.1:7511"] if IS_CONTROL else ["127.0.20.8:7410", "127.0.20.9:7410"]
)


def check_moves() -> tuple[bool, str]:
    cluster = start_cluster(server_count=2)
    content = cluster.publish_title("film", 1_000_000, "--bitrate", 4)
    cluster.account.wait_for_descriptor("film", 2)
    wait_until(lambda: list(Path().rglob(".servers-1.gz")), "the stored recipients", 120)
    cluster.destroy_trackers()
    server = cluster.servers[1]
    delays_s = []
    for address in ADDRESSES:
        server.stop_process()
        server.config["listen_address"] = address
        server.start_process()
        wait_until(server.is_alive, "the restarted server", 120)
        start_time = time.monotonic()
        if not poll_until(
            lambda: address in str(cluster.account.fetch_descriptor("film")), MAX_DELAY_S, 0.5
        ):
            return False, f"no descriptor named {address} within {MAX_DELAY_S} s"
        delays_s.append(round(time.monotonic() - start_time))
    cluster.servers[2].stop_process()
    is_played = cluster.read_title("film") == content
    return is_played, f"the addresses were named after {delays_s} s; the title plays: {is_played}"


run_test(check_moves, seconds=100, cores=1)
