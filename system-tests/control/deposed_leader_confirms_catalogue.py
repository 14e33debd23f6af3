"""deposed-confirmation: replies must be stale 10 s after the control group's last confirmation.

A title is withdrawn. The control leader is cut off from the other trackers, which elect a leader
and acknowledge the undo. A viewer keeps asking the old leader. From 10 s after the cut, each
TITLE_WITHDRAWN must have `is_catalogue_stale`, since a viewer otherwise stops playing.

In the variant long_timeout, election_timeout_ms is 2,000. With --control the tracker that is cut
off is a follower.
"""

import time

from harness.cluster import Cluster
from harness.content import create_registration
from harness.peers import create_client, get_datagram_endpoint
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import wait_until
from protocol.client import FIRST_VIEWER_ID, MAX_DATAGRAM_BYTES, Client, get_refusal_reason
from protocol.credentials import NONCE_BYTES, REPLY_HEADER_BYTES
from protocol.messages import decode_message

WITHDRAWAL_PATH = "/v1/policy/withdrawn-titles/film"
MAX_CURRENT_SECONDS = 10.5
PROBE_SECONDS = 30
# The fixed bytes of a reply without is_catalogue_stale.
CURRENT_REPLY_BYTES = 20


def is_refused_as_current(viewer: Client) -> bool:
    """Returns whether the reply is a TITLE_WITHDRAWN without is_catalogue_stale."""
    viewer.send_datagram(viewer.build_exchange("JOIN", demand=viewer.build_demand()))
    viewer.socket.settimeout(0.5)
    try:
        datagram = viewer.socket.recv(MAX_DATAGRAM_BYTES)
    except TimeoutError:
        return False
    header, rest = datagram[:REPLY_HEADER_BYTES], datagram[REPLY_HEADER_BYTES:]
    plaintext = viewer.credential.cipher.decrypt(rest[:NONCE_BYTES], rest[NONCE_BYTES:], header)
    return (
        get_refusal_reason(decode_message(plaintext)[1]) == "TITLE_WITHDRAWN"
        and int.from_bytes(plaintext[:2], "big") == CURRENT_REPLY_BYTES
    )


def check_refusals() -> tuple[bool, str]:
    timeout_ms = 2000 if VARIANT == "long_timeout" else 500
    cluster = Cluster(shard_count=1, serving_thread_count=1, election_timeout_ms=timeout_ms)
    cluster.start_trackers()
    title_id = cluster.call_api("POST", "/v1/titles", create_registration("film"))["title"]["id"]
    leader = cluster.wait_for_leader()
    follower, other = [each for each in cluster.trackers.values() if each is not leader]
    isolated = follower if IS_CONTROL else leader
    viewer = create_client(cluster, FIRST_VIEWER_ID, 0, title_id=title_id)
    viewer.target = tuple(get_datagram_endpoint(isolated, 0))
    other.require_response("PUT", WITHDRAWAL_PATH)
    wait_until(lambda: is_refused_as_current(viewer), "the withdrawal")
    cluster.partition_trackers(isolated)
    cut_time = last_time = time.monotonic()
    wait_until(lambda: other.call_api("DELETE", WITHDRAWAL_PATH)[0] == 200, "the undo")
    undo_time = time.monotonic()
    while (sent_time := time.monotonic()) < cut_time + PROBE_SECONDS:
        if is_refused_as_current(viewer):
            last_time = sent_time
        time.sleep(0.1)
    return (
        last_time - cut_time <= MAX_CURRENT_SECONDS,
        f"TITLE_WITHDRAWN without is_catalogue_stale until {last_time - cut_time:.1f} s after the "
        f"cut, and {last_time - undo_time:.1f} s after the undo",
    )


run_test(check_refusals, seconds=60, variants=("long_timeout",))
