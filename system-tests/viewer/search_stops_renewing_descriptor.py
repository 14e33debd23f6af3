"""viewer-13: a searching viewer goes on renewing its descriptor after one request has failed.

Three viewers cannot reach the tracker. Their only server is killed, the account service restarts,
and a replacement server starts. Each read must end within 8 s of the first descriptor that names
the new server, since a search asks for one every 2 s. With --control the account service keeps
running.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.network import set_firewall
from harness.player import read_body
from harness.script import IS_CONTROL, run_test
from harness.tracker import EXCHANGE_PORT
from harness.waiting import wait_until
from topology import publish_title, start_cluster

MAX_DELAY_S = 8


def read_first_bytes(viewer, content):
    if (
        read_body(viewer, 0, 1_000) != content[:1_000]
        and read_body(viewer, 0, 1_000) != content[:1_000]
    ):
        return float("inf")
    return time.monotonic()


def check_descriptor_delay():
    cluster = start_cluster()
    content = publish_title(cluster, "film", 2_000_000)
    new_server = cluster.add_server(2, content_directory="content", slot_count=100)
    set_firewall(
        f"ip saddr 127.0.1.1 ip daddr {cluster.trackers[1].address} drop",
        f"tcp dport {EXCHANGE_PORT} drop",
    )
    viewers = [
        cluster.start_viewer("film", "--local-address", "127.0.1.1", name=f"viewer-{index}")
        for index in range(3)
    ]
    cluster.servers[1].stop_process()
    if not IS_CONTROL:
        cluster.account.stop_process()
    with ThreadPoolExecutor(len(viewers)) as executor:
        end_times = executor.map(lambda viewer: read_first_bytes(viewer, content), viewers)
        time.sleep(6)
        if not IS_CONTROL:
            cluster.account.start_process()
            cluster.account.wait_until_ready()
        new_server.start_process()
        endpoint = new_server.config["listen_address"]
        wait_until(
            lambda: endpoint in str(cluster.account.wait_for_descriptor("film", 1)),
            "the new endpoint",
            interval_s=0.1,
        )
        start_time = time.monotonic()
        delays_s = [round(end_time - start_time, 1) for end_time in end_times]
    return (
        max(delays_s) <= MAX_DELAY_S,
        f"the reads ended {delays_s} s after the descriptor named the server; expected at most "
        f"{MAX_DELAY_S} s",
    )


run_test(check_descriptor_delay, seconds=40)
