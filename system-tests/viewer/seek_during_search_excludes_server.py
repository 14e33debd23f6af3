"""viewer-10: a viewer goes on asking every server after a seek during its search.

Eight viewers have read the first piece of a title when the tracker is killed and both servers
become unreachable. Each player then skips ahead to its first missing piece. After 8 s, one server
is reachable again for each viewer, and every read must end within 10 s. With --control the players
reach that piece by reading on, without a seek.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.network import set_firewall
from harness.player import read_body
from harness.script import IS_CONTROL, run_test
from topology import publish_title, start_cluster

PIECE_BYTES = 2_000_000
PIECE_COUNT = 20
VIEWER_COUNT = 8
MAX_DELAY_S = 10


def read_first_missing_piece(viewer, content):
    """Returns when the piece's first bytes have arrived. A request that fails is repeated once."""
    cached_pieces = {int(path.name) for path in Path(viewer.name, "cache").glob("*/[0-9]*")}
    end_offset = min(set(range(PIECE_COUNT)) - cached_pieces) * PIECE_BYTES + 1_000
    offset = 0 if IS_CONTROL else end_offset - 1_000
    for _ in range(2):
        if read_body(viewer, offset, end_offset - offset) == content[offset:end_offset]:
            return time.monotonic()
        print(f"{viewer.name}: the request for piece {end_offset // PIECE_BYTES} failed")
    return float("inf")


def check_reads_recover():
    cluster = start_cluster(server_count=2)
    content = publish_title(cluster, "film", PIECE_COUNT * PIECE_BYTES, "--bitrate 6")
    cluster.account.wait_for_descriptor("film", 2)
    addresses = [f"127.0.1.{index + 1}" for index in range(VIEWER_COUNT)]
    viewers = [
        cluster.start_viewer("film", "--local-address", address, "--slots", "0", name=address)
        for address in addresses
    ]
    for viewer in viewers:
        read_body(viewer, 0, 1_000_000)
    time.sleep(3)
    cluster.trackers[1].stop_process()
    drop_rule = f"ip saddr {cluster.server_network}.0/24 drop"
    set_firewall(drop_rule)
    time.sleep(15)
    with ThreadPoolExecutor(VIEWER_COUNT) as executor:
        end_times = executor.map(lambda viewer: read_first_missing_piece(viewer, content), viewers)
        time.sleep(8)
        accept_rules = [
            f"ip saddr {cluster.servers[index % 2 + 1].address} ip daddr {address} accept"
            for index, address in enumerate(addresses)
        ]
        set_firewall(*accept_rules, drop_rule)
        start_time = time.monotonic()
        delays_s = [round(end_time - start_time, 1) for end_time in end_times]
    return (
        max(delays_s) <= MAX_DELAY_S,
        f"the reads ended {delays_s} s after a server became reachable; expected at most "
        f"{MAX_DELAY_S} s",
    )


run_test(check_reads_recover, seconds=60)
