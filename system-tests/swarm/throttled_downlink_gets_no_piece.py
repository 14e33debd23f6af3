"""swarm-10: pieces arrive on a downlink of 128 kbit/s.

A 64 kbit/s title has pieces of 100,000 bytes, which take 6.3 s each on this link. Four servers are
idle. Three pieces must arrive within 100 s. With --control, the downlink carries 512 kbit/s.
"""

import time

from harness.drivers import ViewerHost, find_events
from harness.script import IS_CONTROL, run_test
from harness.waiting import read_clock
from topology import limit_link, publish_title, start_cluster

DOWNLINK_MBIT = 0.512 if IS_CONTROL else 0.128
PIECE_COUNT = 3
TIMEOUT_SECONDS = 100


def check_delivery():
    cluster = start_cluster(server_count=4)
    publish_title(cluster, "audio", 20, bitrate_mbit=0.064, piece_bytes=100_000)
    time.sleep(3)  # Every server reports the title.
    host = ViewerHost(cluster)
    limit_link(1, "ip dst 10.77.10.1", DOWNLINK_MBIT, queue_bytes=12_000)
    host.start_viewer("viewer", "audio", address="10.77.10.1")
    start_time = read_clock()
    host.send_command("play", "viewer", speed=0, count=PIECE_COUNT)
    while read_clock() < start_time + TIMEOUT_SECONDS and not find_events("read_end"):
        time.sleep(1)
    transfers, read_count = find_events("transfer"), len(find_events("read"))
    print(
        f"{len(transfers)} requests, {len(find_events('transfer', bytes=0, outcome='CANCELLED'))} "
        "of them cancelled",
        f"before a byte; {sum(transfer['bytes'] for transfer in transfers)} bytes in all",
    )
    return (
        read_count == PIECE_COUNT,
        f"{read_count} pieces arrived in {read_clock() - start_time:.0f} s; expected {PIECE_COUNT}",
    )


run_test(check_delivery, seconds=100, cores=0.5)
