"""swarm-7: a viewer leaves three slow servers in a row for a fast one, within the 4 s deadline.

Four servers are in four sites. The three nearest deliver 1 Mbit/s to each of three viewers, and the
fourth is not limited. Each viewer's first read must end within 4 s. With --control, only the
nearest server is slow.
"""

import time
from pathlib import Path

from harness.drivers import ViewerHost, find_events
from harness.script import IS_CONTROL, run_test
from harness.waiting import read_clock
from topology import limit_link, publish_title, start_cluster

VIEWERS = {f"viewer{index}": f"10.77.10.{index}" for index in range(1, 4)}
PREFIXES = """prefix,group,metro,isp
10.77.10.0/23,homes,north,acme
10.77.1.1/32,site1,north,acme
10.77.1.2/32,site2,east,acme
10.77.1.3/32,site3,west,acme
10.77.1.4/32,site4,south,other
"""


def check_first_reads():
    cluster = start_cluster(server_count=4)
    Path("prefixes.csv").write_text(PREFIXES)
    cluster.run_sowatch("map", "import", "prefixes.csv", "--output-directory", "maps")
    cluster.run_sowatch("map", "push", "maps/network-map.json", "maps/cost-map.json")
    publish_title(cluster, "film", 10)
    time.sleep(5)
    host = ViewerHost(cluster)
    host.start_viewer("first", "film", address="10.77.11.1", slots=0)  # Loads the SDK's classes.
    host.download_title("first", count=2)
    class_id = 0
    for viewer, address in VIEWERS.items():
        for server_id in (1,) if IS_CONTROL else (1, 2, 3):
            class_id += 1
            limit_link(
                class_id,
                f"ip src 10.77.1.{server_id} match ip dst {address}",
                1,
                queue_bytes=64_000,
            )
        host.start_viewer(viewer, "film", address=address, slots=0)
        host.send_command("play", viewer, count=2)
    end_time = read_clock() + 100
    while read_clock() < end_time and len(find_events("read_end")) <= len(VIEWERS):
        time.sleep(1)
    longest_wait = 0
    for viewer in VIEWERS:
        waits = [read["wait_ms"] / 1000 for read in find_events("read", viewer)] or [100]
        longest_wait = max(longest_wait, *waits)
        sources = [
            (transfer["piece"], transfer["source_id"], transfer["bytes"])
            for transfer in find_events("transfer", viewer)
        ]
        print(f"{viewer}: waits of {waits} s; transfers (piece, server, bytes): {sources[:10]}")
    return longest_wait <= 4, f"the longest read took {longest_wait:.1f} s; expected at most 4 s"


run_test(check_first_reads, seconds=70)
