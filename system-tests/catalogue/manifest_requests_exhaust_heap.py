"""manifest-responses-heap: a server survives the requests that it admits (docs/pieces.md: Pieces).

The server has 1 GiB of heap, the default on a machine with 4 GiB, and 30 titles with manifests of
4 MB. One viewer asks for their manifests in turn on 600 connections, which is below the server's
limit, and is slow to read the responses. With --control, it asks for one title's manifest.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.content import write_random_file
from harness.http_client import UNVERIFIED_TLS
from harness.script import IS_CONTROL, run_test
from harness.server import SERVER_PORT

TITLE_COUNT, CONNECTION_COUNT, THREAD_COUNT = 30, 600, 4
# Initialization segments are stored in the manifest.
HEAD_COUNT, HEAD_BYTES = 4, 1_000_000


def write_title(directory: Path) -> None:
    playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n"
    for index in range(HEAD_COUNT):
        write_random_file(directory / f"{index}.mp4", HEAD_BYTES)
        write_random_file(directory / f"{index}.m4s", 100_000)
        playlist += f'#EXT-X-MAP:URI="{index}.mp4"\n#EXTINF:2,\n{index}.m4s\n'
    (directory / "index.m3u8").write_text(playlist + "#EXT-X-ENDLIST\n")


def request_manifest(address: str, descriptor: Any) -> socket.socket:
    """Returns the connection after the first bytes of its response."""
    connection = UNVERIFIED_TLS.wrap_socket(socket.create_connection((address, SERVER_PORT), 20))
    connection.sendall(
        f"GET /v1/titles/{descriptor['title']['id']}/manifest HTTP/1.1\r\nHost: {address}\r\n"
        f"Authorization: Sowatch-Pass {descriptor['access_pass']}\r\n\r\n".encode()
    )
    connection.recv(100)
    return connection


def check_server() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, java_options={"server": "-Xmx1g"})
    cluster.start_trackers(1)
    server = cluster.start_server()
    account = cluster.start_account_service()
    names = [f"title-{index}" for index in range(TITLE_COUNT)]
    for name in names:
        write_title(Path("library", name))
    cluster.run_sowatch("publish", "--each", "library")
    descriptors = [account.wait_for_descriptor(name, 1) for name in names]

    start_time = time.monotonic()
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        futures = [
            executor.submit(
                request_manifest,
                server.address,
                descriptors[0 if IS_CONTROL else index % TITLE_COUNT],
            )
            for index in range(CONNECTION_COUNT)
        ]
    connections = [future.result() for future in futures if not future.exception()]
    duration_s = time.monotonic() - start_time
    time.sleep(2)
    return server.is_running(), (
        f"after {len(connections)} requests in {duration_s:.0f} s, the server is running:"
        f" {server.is_running()}; its output is {server.read_output().strip()!r}"
    )


run_test(check_server, seconds=60, cores=2)
