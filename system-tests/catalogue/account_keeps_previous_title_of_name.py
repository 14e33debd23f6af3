"""catalogue-4: the account service never locates a title that is published under a name in its
cache.

"replaced" gets new content with --replace, and "reused" by `title delete` and a new publish. 70 s
later, the tracker that the account service uses is paused, while the other two keep every quorum.
Descriptors must name the new titles.
--variant outage: all trackers are killed.
--variant burst: there is no fault, and 100 viewers ask for each name at once.
With --control, the new contents get unused names.
"""

import collections
import http.client
import json
import signal
import socket
import time
from pathlib import Path

from harness.account import ACCOUNT_PORT
from harness.content import write_random_file
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import log_message, wait_until
from topology import start_cluster


def fetch_burst(cluster, name, request_count):
    """Sends request_count descriptor requests at once, and returns each status and body."""
    request = (
        f"GET /v1/descriptor?title={name} HTTP/1.1\r\nHost: 127.0.0.1\r\n"
        f"Authorization: Bearer {cluster.account.default_credential}\r\n\r\n"
    ).encode()
    connections = [
        socket.create_connection(("127.0.0.1", ACCOUNT_PORT), 30) for _ in range(request_count)
    ]
    for connection in connections:
        connection.sendall(request)
    results = []
    for connection in connections:
        with connection:
            response = http.client.HTTPResponse(connection)
            response.begin()
            results.append((response.status, json.loads(response.read())))
    return results


def publish_file(cluster, path, name, *options):
    write_random_file(path, 3_000_000)
    return json.loads(
        cluster.run_sowatch(
            "publish", path, "--name", name, "--bitrate", 4, "--json", *options
        ).stdout
    )["title"]["id"]


def check_descriptors():
    cluster = start_cluster()
    cluster.start_server(1)
    cluster.start_account_service()
    for name in ("replaced", "reused"):
        title_id = publish_file(cluster, f"{name}-1.bin", name)
        wait_until(
            lambda: cluster.account.fetch_title_id(name) == title_id, f"descriptor of {name}"
        )
    cluster.run_sowatch("title", "delete", "reused")
    suffix = "-new" if IS_CONTROL else ""
    expected_ids = {
        f"replaced{suffix}": publish_file(
            cluster, "replaced-2.bin", f"replaced{suffix}", "--replace"
        ),
        f"reused{suffix}": publish_file(cluster, "reused-2.bin", f"reused{suffix}"),
    }
    log_message(f"catalogue: {cluster.list_titles()}")
    time.sleep(70)

    if VARIANT == "outage":
        for tracker in cluster.trackers.values():
            tracker.stop_process()
        time.sleep(20)
    elif VARIANT != "burst":
        cluster.trackers[1].send_signal(signal.SIGSTOP)
    request_count = 100 if VARIANT == "burst" else 5
    wrong_count = 0
    for name, expected_id in expected_ids.items():
        answers = collections.Counter(
            f"title {body['title']['id']}" if status == 200 else f"{status} {body['error']}"
            for status, body in fetch_burst(cluster, name, request_count)
        )
        log_message(f"{name}: expected title {expected_id}, got {dict(answers)}")
        wrong_count += request_count - answers[f"title {expected_id}"]
    if VARIANT == "outage":
        paths = {path.read_bytes(): f"plays {path}" for path in Path().glob("*.bin")}
        for name in expected_ids:
            content = cluster.read_title(name)
            log_message(f"watch {name}: {paths.get(content, content[:200])}")
    return (
        wrong_count == 0,
        f"{wrong_count} of {2 * request_count} descriptor requests did not get the name's title",
    )


run_test(check_descriptors, seconds=160, variants=["outage", "burst"])
