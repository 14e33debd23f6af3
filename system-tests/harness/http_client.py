"""One HTTP or HTTPS request on a connection of its own, without retries or proxies."""

import contextlib
import http.client
import json
import ssl
import urllib.parse
from collections.abc import Mapping
from typing import Any

UNVERIFIED_TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
UNVERIFIED_TLS.check_hostname = False
UNVERIFIED_TLS.verify_mode = ssl.CERT_NONE


def open_connection(
    url: str, timeout_s: float | None = 30, source_address: str | None = None
) -> http.client.HTTPConnection:
    parts = urllib.parse.urlsplit(url)
    source = (source_address, 0) if source_address else None
    if parts.scheme == "https":
        return http.client.HTTPSConnection(
            parts.netloc, timeout=timeout_s, source_address=source, context=UNVERIFIED_TLS
        )
    return http.client.HTTPConnection(parts.netloc, timeout=timeout_s, source_address=source)


def send_request(
    url: str,
    method: str = "GET",
    body: object = None,
    headers: Mapping[str, str] | None = None,
    timeout_s: float = 30,
    source_address: str | None = None,
) -> tuple[int, bytes]:
    """Sends `body` as JSON, unless it is bytes. The status is 0 if no whole response arrives."""
    parts = urllib.parse.urlsplit(url)
    target = parts.path + (f"?{parts.query}" if parts.query else "")
    payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    with contextlib.closing(open_connection(url, timeout_s, source_address)) as connection:
        try:
            connection.request(method, target, payload, dict(headers or {}))
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()


def send_json_request(url: str, *arguments: Any, **options: Any) -> tuple[int, Any]:
    """Like send_request, but parses the response's body if it is JSON."""
    status, content = send_request(url, *arguments, **options)
    try:
        return status, json.loads(content)
    except ValueError:
        return status, content


def fetch_metrics(url: str, timeout_s: float = 10) -> dict[str, float]:
    """Returns each sample by its name and labels, or nothing unless the status is 200."""
    status, content = send_request(url, timeout_s=timeout_s)
    lines = content.decode().splitlines() if status == 200 else []
    samples = (line.rpartition(" ") for line in lines if line and not line.startswith("#"))
    return {name: float(value) for name, _, value in samples}
