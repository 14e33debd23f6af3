"""withdrawal-backlog: a withdrawal binds within 60 s while the fleet downloads a replaced library.

1,500 modelled servers follow 40,000 titles through uplinks of 1 Gbit/s, beside one real server of
this release and two of 92c502a9. The library is replaced, and another title is then withdrawn. Each
batch must be acknowledged, and each real server must refuse the title in time.

With --control, there are 10 modelled servers.
"""

import time

from harness.builds import LATEST_RELEASE
from harness.cluster import Cluster
from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.server import Server, fetch_title_resource
from harness.waiting import log_message, poll_until, read_clock, wait_until
from modelled_followers import ModelledFleet, limit_admin_uplinks, pin_trackers

TITLE_COUNT, BATCH_SIZE = 40_000, 500
FOLLOWER_COUNT = 10 if IS_CONTROL else 1_500
UPLINK_MBIT = 1_000
WITHDRAWAL_SECONDS, OBSERVED_SECONDS = 60, 90


def register_library(cluster: Cluster, edition: str) -> float:
    """Returns the seconds that the slowest batch took."""
    max_duration_s = 0.0
    for start in range(0, TITLE_COUNT, BATCH_SIZE):
        numbers = range(start, start + BATCH_SIZE)
        body = {
            "titles": [create_registration(f"title-{number}", edition) for number in numbers],
            "replaced_retention_seconds": 86_400,
        }
        start_time = read_clock()
        cluster.call_api("POST", "/v1/catalogue/registrations", body)
        max_duration_s = max(max_duration_s, read_clock() - start_time)
    log_message(f"edition {edition} is registered; the slowest batch took {max_duration_s:.1f} s")
    return max_duration_s


def check_withdrawal() -> tuple[bool, str]:
    cluster = Cluster(java_options={"tracker": "-Xmx2g", "server": "-Xmx768m"}, shard_count=3)
    cluster.add_trackers(3)
    cluster.found_cluster()
    register_library(cluster, "1")
    servers = [cluster.add_server(each, content_directory="content") for each in (1, 2, 3)]
    for server in servers[1:]:
        server.build = LATEST_RELEASE
    for server in servers:
        server.start_process()
    for server in servers:
        server.wait_until_ready()
    cluster.start_account_service()
    cluster.publish_title("film", 3_000_000)
    descriptor = cluster.account.wait_for_descriptor("film")

    def fetch_status(server: Server) -> int:
        return fetch_title_resource(server.config["listen_address"], descriptor, "pieces/0")[0]

    wait_until(lambda: all(fetch_status(each) == 200 for each in servers), "the title", 60)
    limit_admin_uplinks(cluster, UPLINK_MBIT)
    fleet = ModelledFleet(cluster, FOLLOWER_COUNT, pin_trackers(cluster))
    time.sleep(15)
    batch_duration_s = register_library(cluster, "2")
    start_time = read_clock()
    command = cluster.start_sowatch("policy", "withdraw-title", "film")
    wait_until(lambda: cluster.account.fetch_descriptor("film")[0] == 410, "the account", 60)
    account_delay_s, delays_s = read_clock() - start_time, {}

    def record_refusals() -> bool:
        for server in servers:
            if server.name not in delays_s and fetch_status(server) == 410:
                delays_s[server.name] = round(read_clock() - start_time)
        return len(delays_s) == len(servers)

    has_bound = poll_until(record_refusals, OBSERVED_SECONDS, 1)
    log_message(f"followers: {dict(fleet.read_counts())}; command: {command.read_output()[:300]}")
    return has_bound and max(delays_s.values()) <= WITHDRAWAL_SECONDS, (
        f"the slowest batch took {batch_duration_s:.1f} s; the account service refused the title"
        f" after {account_delay_s:.0f} s, and {len(delays_s)} of 3 servers did, after {delays_s} s"
    )


run_test(check_withdrawal, seconds=300, cores=4)
