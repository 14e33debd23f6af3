"""Viewers with slow downlinks do not make the tracker back off a healthy peer.

Two viewers play a 2 Mbit/s title from one unthrottled peer with 8 slots. The peer must stay in the
ranking of a third address, at downlinks of 10 Mbit/s (control) and of 3 Mbit/s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.links import limit_rate
from harness.player import play_title, read_body
from harness.script import run_test
from harness.waiting import SetupError, wait_until
from topology import list_candidates, publish_title, start_cluster


def count_samples_without_peer(cluster, host_numbers, downlink_mbit):
    viewers = []
    for host_number in host_numbers:
        limit_rate(host_number, f"ip dst 127.0.1.{host_number}", downlink_mbit)
        viewers.append(
            cluster.start_viewer(
                "film",
                "--local-address",
                f"127.0.1.{host_number}",
                "--slots",
                "0",
                name=f"viewer{host_number}",
            )
        )
    samples = []
    with ThreadPoolExecutor() as executor:
        results = [executor.submit(play_title, viewer, 0, [2] * 30) for viewer in viewers]
        while not all(result.done() for result in results):
            time.sleep(2)
            samples.append(list_candidates(cluster, "film", 15, "127.0.1.9"))
    absent_count = sum(all(source["is_server"] for source in sample) for sample in samples)
    server_score = max(
        source["score"] for sample in samples for source in sample if source["is_server"]
    )
    print(
        f"downlink_mbit={downlink_mbit}: peer absent from {absent_count} of {len(samples)} "
        "rankings (expected 0);",
        f"highest server score {server_score}; (startup_s, stall_s) "
        f"{[result.result() for result in results]}",
    )
    for viewer in viewers:
        viewer.stop_with_statistics()
    return absent_count


def check_peer_rank():
    cluster = start_cluster()
    content = publish_title(cluster, "film", 20, 2)
    read_body(
        cluster.start_viewer("film", "--local-address", "127.0.1.100", "--slots", "8", name="peer"),
        0,
        len(content),
    )
    wait_until(
        lambda: not list_candidates(cluster, "film", 19, "127.0.1.9")[0]["is_server"], "listed peer"
    )
    if count_samples_without_peer(cluster, (1, 2), 10):
        raise SetupError("the control at downlink_mbit=10 lost the peer; the machine is overloaded")
    absent_count = count_samples_without_peer(cluster, (3, 4), 3)
    return absent_count == 0, f"at 3 Mbit/s, {absent_count} rankings lacked the peer; expected 0"


run_test(check_peer_rank, seconds=100, cores=2)
