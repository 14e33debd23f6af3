"""move-hides-servers: a descriptor names a title's reachable server while the shards have no
leader, also if the title has just been moved (docs/guarantees.md: Promises).

A server has copied the title. The title moves to another origin, and two of three trackers die
before the account service has located it again. With --control, the title does not move.
"""

import signal
import time

from harness.cluster import Cluster
from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from hosts import ROOT, Nginx

ELECTION_WAIT_SECONDS = 3
DESCRIPTOR_COUNT = 50


def check_descriptors():
    write_random_file(ROOT / "film", 300_000)
    old_origin, new_origin = Nginx("127.0.30.1"), Nginx("127.0.30.2")
    cluster = Cluster(shard_count=1)
    trackers = cluster.start_trackers()
    cluster.start_server(copied_titles=["*"])
    account = cluster.start_account_service()
    cluster.run_sowatch("publish", f"{old_origin.url}/film", "--bitrate", 4)
    account.wait_for_descriptor("film", server_count=1)
    # The pause stands for the half hour in which a large catalogue is refreshed once.
    account.send_signal(signal.SIGSTOP)
    origin = old_origin if IS_CONTROL else new_origin
    cluster.run_sowatch("publish", f"{origin.url}/film", "--bitrate", 4)
    time.sleep(1)
    for tracker in trackers[1:]:
        tracker.stop_process()
    time.sleep(ELECTION_WAIT_SECONDS)
    account.send_signal(signal.SIGCONT)
    server_counts = []
    for _ in range(DESCRIPTOR_COUNT):
        server_counts.append(len(account.wait_for_descriptor("film")["servers"]))
        time.sleep(0.3)
    return all(server_counts), f"{server_counts.count(0)} of {DESCRIPTOR_COUNT} name no server"


run_test(check_descriptors, seconds=70, cores=1)
