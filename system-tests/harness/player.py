"""A player's requests to a viewer's gateway. A connection error is raised, not returned."""

import contextlib
import http.client
import time
import urllib.parse
from collections.abc import Sequence

from harness.http_client import open_connection
from harness.viewer import Viewer


def request_range(
    viewer: Viewer,
    offset: int,
    byte_count: int | None = None,
    relative_path: str | None = None,
    timeout_s: float = 100,
) -> http.client.HTTPConnection:
    """Returns the connection before its response has been read."""
    url = viewer.get_url(relative_path)
    last_byte = "" if byte_count is None else offset + byte_count - 1
    connection = open_connection(url, timeout_s)
    connection.request(
        "GET", urllib.parse.urlsplit(url).path, headers={"Range": f"bytes={offset}-{last_byte}"}
    )
    return connection


def read_body(viewer: Viewer, offset: int, byte_count: int) -> bytes:
    """Returns the response's body, whatever its status."""
    with contextlib.closing(request_range(viewer, offset, byte_count)) as connection:
        return connection.getresponse().read()


def play_title(
    viewer: Viewer, offset: int, bitrates_mbit: Sequence[float], buffer_s: float = 2
) -> tuple[float, float]:
    """Models a player that buffers `buffer_s`. `bitrates_mbit` has one entry for each second.

    Returns the startup delay and the total stall time, in seconds.
    """
    start_time = time.monotonic()
    origin: float | None = None
    startup_s, stall_s = 0.0, 0.0
    with contextlib.closing(request_range(viewer, offset)) as connection:
        response = connection.getresponse()
        for second, bitrate_mbit in enumerate(bitrates_mbit):
            if origin is not None:
                time.sleep(max(0, origin + second - buffer_s - time.monotonic()))
            byte_count = int(bitrate_mbit * 125_000)
            if len(response.read(byte_count)) != byte_count:
                raise ConnectionError(
                    f"the response (status {response.status}) ended at second {second}"
                )
            now = time.monotonic()
            if origin is None:
                origin, startup_s = now, now - start_time
            elif now > origin + second:
                stall_s += now - origin - second
                origin = now - second
    return round(startup_s, 1), round(stall_s, 1)
