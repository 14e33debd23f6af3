"""pass-exhausts-ids: a server's `access.keys` must not be able to stop all publications.

A server sends one heartbeat with a pass for the highest title id, which it has signed with its
`access.keys`. With --control, the heartbeat has no pass.
"""

import struct
import time
from pathlib import Path

from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.tracker import DATAGRAM_PORT
from harness.waiting import wait_until
from protocol.client import Client
from protocol.credentials import Credential
from protocol.grants import ACCESS_PASS, compute_hmac, read_active_key
from topology import create_cluster

MAX_TITLE_ID = 2**20 - 1


def sign_pass(title_id: int) -> str:
    key_id, secret = read_active_key(Path("access.keys"))
    claims = struct.pack(">HqiI", key_id, 1, title_id, int(time.time()) + 600)
    return (claims + compute_hmac(secret, claims))[: ACCESS_PASS.layout.size].hex()


def check_registration() -> tuple[bool, str]:
    cluster = create_cluster(shard_count=1)
    tracker = cluster.start_trackers(1)[0]
    cluster.add_server(1)
    client = Client(
        Credential.parse_text(Path("server-1.credential").read_text()),
        0,
        [(tracker.address, DATAGRAM_PORT)],
        access_pass=None if IS_CONTROL else sign_pass(MAX_TITLE_ID),
    )
    wait_until(lambda: client.send_once("HEARTBEAT"), "a reply")
    status, body = tracker.call_api("POST", "/v1/titles", create_registration("film"))
    return status == 200, f"the registration got {status}: {body}"


run_test(check_registration, seconds=30, cores=1)
