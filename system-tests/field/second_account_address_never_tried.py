"""field-3: with two account services behind one name, playback must survive the loss of either.

The name has two A records. The service at the first is killed. With --control, the service at the
second is killed.
"""

import time

from harness.content import write_random_file
from harness.http_client import send_request
from harness.network import set_host_records
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, log_message
from topology import publish_path, start_cluster, start_public_account_service

ADDRESSES = ["192.0.2.1", "192.0.2.2"]
HOST_NAME = "account.test"
ACCOUNT_URL = f"https://{HOST_NAME}:7443"
CREDENTIAL_SECONDS = 120
VIEWER_OPTIONS = ("--account", ACCOUNT_URL, "--trust-file", "account.pem")


def check_account_failover():
    set_host_records({HOST_NAME: ADDRESSES})
    cluster = start_cluster()
    content = write_random_file("film.bin", 40_000_000)
    publish_path(cluster, "film.bin", "--bitrate", 0.5)
    accounts = []
    for address in ADDRESSES:
        run_command(f"ip address add {address}/32 dev lo")
        accounts.append(
            start_public_account_service(
                cluster, HOST_NAME, f"{address}:7443", credential_seconds=CREDENTIAL_SECONDS
            )
        )
        accounts[-1].wait_until_ready()
    viewer = cluster.start_viewer("film.bin", *VIEWER_OPTIONS)
    if viewer.read_range(0, 1000, timeout_s=30) != (206, content[:1000]):
        raise SetupError("the first read failed before the fault")

    accounts[1 if IS_CONTROL else 0].stop_process()
    if send_request(f"{ACCOUNT_URL}/healthz")[0] != 200:
        raise SetupError(f"Python's HTTP client does not reach {ACCOUNT_URL} after the fault")
    started_count = 0
    for _ in range(5):
        new_viewer = cluster.start_viewer("film.bin", *VIEWER_OPTIONS)
        started_count += new_viewer.url is not None
        log_message(f"new viewer: {new_viewer.url or new_viewer.read_last_log_line()}")
        new_viewer.stop_process()
        time.sleep(CREDENTIAL_SECONDS / 5 + 1)
    status, body = viewer.read_file(headers={"Range": "bytes=-1000"}, timeout_s=70)
    is_playing = (status, body) == (206, content[-1000:])
    figure = (
        f"beside a live account service, {started_count} of 5 new viewers started, and the"
        f" running viewer's read got status {status}"
    )
    return started_count == 5 and is_playing, figure


run_test(check_account_failover, seconds=260, cores=0.5)
