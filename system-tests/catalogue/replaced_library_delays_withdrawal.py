"""withdrawal-backlog: a server that reaches the trackers stops a withdrawn title within 60 s.

A server loses its path to the admin API, but still exchanges datagrams with every tracker. The
library of 40,000 titles is then replaced, and another title is withdrawn. A viewer with an earlier
pass keeps asking the server for that title. With --control, the library is not replaced.
In the variant `upgrade`, the server still runs the latest release.
"""

import time

from harness.builds import LATEST_RELEASE
from harness.cluster import Cluster
from harness.content import create_registration
from harness.network import set_firewall
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.server import fetch_title_resource
from harness.tracker import ADMIN_PORT
from harness.waiting import log_message, poll_until, read_clock, require_condition

TITLE_COUNT, BATCH_SIZE = 40_000, 500
WITHDRAWAL_SECONDS, OBSERVED_SECONDS = 60, 300
SERVER_GROUP_ID = 48001


def register_library(cluster: Cluster, edition: str) -> None:
    for start in range(0, TITLE_COUNT, BATCH_SIZE):
        numbers = range(start, start + BATCH_SIZE)
        body = {
            "titles": [create_registration(f"title-{number}", edition) for number in numbers],
            "replaced_retention_seconds": 86_400,
        }
        cluster.call_api("POST", "/v1/catalogue/registrations", body)
    log_message(f"edition {edition} of {TITLE_COUNT} titles is registered")


def check_withdrawal() -> tuple[bool, str]:
    cluster = Cluster(java_options={"tracker": "-Xmx2g"}, shard_count=3)
    cluster.start_trackers()
    register_library(cluster, "1")
    server = cluster.add_server(1)
    if VARIANT == "upgrade":
        server.build = LATEST_RELEASE
    server.prefix = ["setpriv", f"--regid={SERVER_GROUP_ID}", "--keep-groups"]
    server.start_process()
    server.wait_until_ready()
    cluster.start_account_service()
    cluster.publish_title("film", 3_000_000)
    descriptor = cluster.account.wait_for_descriptor("film")

    def fetch_status() -> int:
        return fetch_title_resource(server.config["listen_address"], descriptor, "pieces/0")[0]

    require_condition(poll_until(lambda: fetch_status() == 200, 60), "the server lacks the title")
    time.sleep(10)
    set_firewall(f"meta skgid {SERVER_GROUP_ID} tcp dport {ADMIN_PORT} drop", hook="output")
    time.sleep(30)
    if not IS_CONTROL:
        register_library(cluster, "2")
    cluster.run_sowatch("policy", "withdraw-title", "film", check=False)
    return_time = read_clock()
    poll_until(lambda: fetch_status() == 410, OBSERVED_SECONDS, 1)
    delay_s, status = read_clock() - return_time, fetch_status()
    return status == 410 and delay_s <= WITHDRAWAL_SECONDS, (
        f"the server served the title for {delay_s:.0f} s after withdraw-title had returned,"
        f" and then answered {status}"
    )


run_test(check_withdrawal, seconds=360, cores=2, variants=["upgrade"])
