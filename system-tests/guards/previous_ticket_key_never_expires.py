"""guards-5: a server accepts tickets under its previous credential only for a limited time.

The operator follows "Rotate keys" of docs/runbook.md for a leaked key: add, activate, new
credentials, remove, and a rolling restart of the trackers. At least 60 s after the server's
renewal, a ticket whose MAC is from the server's old credential must get 403. With --control the
server is restarted too, and the ticket names its new incarnation.
"""

import os
import signal
import time
from pathlib import Path

from harness.cluster import KEY_FILE
from harness.http_client import send_request
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, log_message, wait_until
from protocol.credentials import Credential
from protocol.grants import decode_ticket, format_ticket, issue_ticket
from topology import (
    are_trackers_ready,
    create_viewer,
    publish_title,
    renew_server_credential,
    start_cluster,
)


def distribute_keys(cluster, expected_text):
    for tracker in cluster.trackers.values():
        tracker.install_file(KEY_FILE)
    wait_until(
        lambda: cluster.run_sowatch("status", check=False).stdout.count(expected_text) == 3,
        f"KEYS {expected_text}",
    )
    for kind, service in (("account", cluster.account), ("access", cluster.servers[1])):
        cluster.run_sowatch(
            "keys", kind, "--key-file", KEY_FILE, "--output", service.directory / f"{kind}.keys"
        )


def fetch_server_ticket(cluster):
    client = create_viewer(cluster, "trailer", "10.5.0.1")
    reply = wait_until(
        lambda: (client.send_exchange("JOIN", demand=client.build_demand()) or {}).get("list"),
        "list",
    )
    return decode_ticket(reply["assignments"][0]["ticket"])


def check_old_ticket_key():
    cluster = start_cluster()
    publish_title(cluster, "trailer", 1)
    content = publish_title(cluster, "film", 1)
    title_id = create_viewer(cluster, "film", "10.5.0.2").title_id
    old_credential = Credential.parse_text(Path("server-1.credential").read_text())

    cluster.run_sowatch("keys", "add", "--key-file", KEY_FILE)
    distribute_keys(cluster, "[1, 2]")
    cluster.run_sowatch("keys", "activate", "2", "--key-file", KEY_FILE)
    distribute_keys(cluster, "[2, 1]")
    renew_server_credential(cluster)
    renewal_time = time.monotonic()
    cluster.run_sowatch(
        "token", "operator", "--key-file", KEY_FILE, "--output", "operator.credential"
    )
    cluster.run_sowatch("keys", "remove", "1", "--key-file", KEY_FILE)
    distribute_keys(cluster, "[2]")
    for service in [*cluster.trackers.values(), *[cluster.servers[1]] * IS_CONTROL]:
        service.stop_process(signal.SIGTERM)
        service.start_process()
        wait_until(lambda: are_trackers_ready(cluster), "ready trackers")
    time.sleep(
        max(10, renewal_time + float(os.environ.get("DELAY_SECONDS", 75)) - time.monotonic())
    )
    old_headers = {"Authorization": f"Bearer {old_credential.format_text()}"}
    status, _ = send_request(f"{cluster.trackers[1].url}/v1/titles", headers=old_headers)
    log_message(f"the old credential at a tracker: status {status}")

    sample = fetch_server_ticket(cluster)  # It gives the server's incarnation and clock.
    ticket = issue_ticket(
        old_credential.ticket_key, 1, 1, title_id, sample["source_incarnation"], sample["expiry_ms"]
    )
    url = f"https://{cluster.servers[1].config['listen_address']}/v1/titles/{title_id}/pieces/0"
    headers = {"Authorization": f"Sowatch-Ticket {format_ticket({'ticket': ticket})}"}
    status, body = send_request(url, headers=headers, timeout_s=10)
    if status == 0:
        raise SetupError(f"the server did not answer: {body}")
    return status == 403, (
        f"{time.monotonic() - renewal_time:.0f} s after the renewal, a ticket under the removed "
        f"key got status {status}{' and the piece' if body == content else ''}; expected 403"
    )


run_test(check_old_ticket_key, seconds=170)
