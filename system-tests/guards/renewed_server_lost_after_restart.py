"""guards-4: a server whose credential was renewed can restart while the trackers are down.

The credential is renewed by docs/runbook.md, without a restart, while the cluster is healthy. Later
the trackers are down, and the server restarts on the same address. A running viewer and a new one
must get their pieces from it. With --control the credential is not renewed.
"""

import time

from harness.http_client import send_request
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, log_message, wait_until
from topology import publish_title, renew_server_credential, start_cluster

PIECE_BYTES = 2_000_000


def check_direct_path():
    cluster = start_cluster()
    content = publish_title(cluster, "film", 60, bitrate_mbit=1)
    if not IS_CONTROL:
        renew_server_credential(cluster)
    time.sleep(10)
    viewer = cluster.start_viewer("film", "--local-address", "10.5.0.1", timeout_s=45)
    if viewer.read_range(0, 1000) != (206, content[:1000]):
        raise SetupError("the first read failed in a healthy cluster")
    server = cluster.servers[1]
    for service in (*cluster.trackers.values(), server):
        service.stop_process()
    server.start_process()
    server_url = f"https://{server.config['listen_address']}/"
    wait_until(lambda: send_request(server_url, timeout_s=10)[0], "the restarted server")
    log_message("the trackers are down, and the server has restarted")
    offset, read_time = 55 * PIECE_BYTES, time.monotonic()
    is_read = viewer.read_range(offset, 1000, timeout_s=60) == (206, content[offset:][:1000])
    read_seconds = time.monotonic() - read_time
    try:
        new_viewer = cluster.start_viewer("film", "--local-address", "10.5.0.2", timeout_s=45)
        is_opened = new_viewer.read_range(0, 1000, timeout_s=20) == (206, content[:1000])
    except SetupError as error:
        is_opened = False
        log_message(str(error))
    return is_read and is_opened, (
        f"the running viewer got {'its piece' if is_read else 'no piece'} in {read_seconds:.1f} s, "
        f"and a new viewer {'played' if is_opened else 'could not open the title'}; expected both "
        "to play"
    )


run_test(check_direct_path, seconds=100)
