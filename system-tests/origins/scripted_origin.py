"""An origin whose faults a test changes while it runs."""

import contextlib
import re
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from hosts import ROOT

PORT = 8080


class ScriptedOrigin:
    """Serves `root_directory` at `url`, with byte ranges."""

    def __init__(self, address: str) -> None:
        self.url = f"http://{address}:{PORT}"
        self.root_directory = ROOT
        self.first_byte_delay_s = 0.0
        # Further concurrent requests get 503, as from nginx's limit_conn.
        self.max_concurrent_count: int | None = None
        self.request_count = 0
        self.refusal_count = 0
        self._running_count = 0
        self._lock = threading.Lock()
        origin = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_GET(self) -> None:
                with contextlib.suppress(OSError):
                    origin._answer_request(self)

            def log_message(self, format: str, *arguments: object) -> None:
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 128

        server = Server((address, PORT), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def _answer_request(self, request: BaseHTTPRequestHandler) -> None:
        with self._lock:
            self.request_count += 1
            is_refused = self._running_count == self.max_concurrent_count
            self.refusal_count += is_refused
            self._running_count += not is_refused
        if is_refused:
            _send_headers(request, 503, 0)
            return
        time.sleep(self.first_byte_delay_s)
        with self._lock:
            self._running_count -= 1
        self._send_file(request)

    def _send_file(self, request: BaseHTTPRequestHandler) -> None:
        path = urllib.parse.unquote(urllib.parse.urlsplit(request.path).path)
        file = self.root_directory / path.lstrip("/")
        if not file.is_file():
            _send_headers(request, 404, 0)
            return
        file_bytes = file.stat().st_size
        match = re.fullmatch(r"bytes=(\d+)-(\d+)", request.headers.get("Range", ""))
        offset = int(match[1]) if match else 0
        with file.open("rb") as stream:
            stream.seek(offset)
            body = stream.read(int(match[2]) + 1 - offset if match else -1)
        content_range = f"bytes {offset}-{offset + len(body) - 1}/{file_bytes}" if match else None
        _send_headers(request, 206 if match else 200, len(body), content_range)
        request.wfile.write(body)


def _send_headers(
    request: BaseHTTPRequestHandler, status: int, body_bytes: int, content_range: str | None = None
) -> None:
    request.send_response(status)
    request.send_header("Content-Length", str(body_bytes))
    if content_range:
        request.send_header("Content-Range", content_range)
    request.end_headers()
