"""A headless Chromium, controlled through the DevTools protocol."""

import itertools
import json
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from harness.processes import run_command, start_process
from harness.waiting import require_condition

OPTIONS = (
    "--headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking"
    " --disable-component-update --no-proxy-server --autoplay-policy=no-user-gesture-required"
    " --remote-debugging-pipe"
)
COMMAND_TIMEOUT_S = 60


def add_default_route() -> None:
    """Browsers gather WebRTC candidates only on an interface that has one. It leads nowhere."""
    for command in (
        "link add eth0 type veth peer name eth1",
        "address add 192.168.9.2/24 dev eth0",
        "link set eth0 up",
        "link set eth1 up",
        "route add default dev eth0",
    ):
        run_command(f"ip {command}")


class Chromium:
    def __init__(self) -> None:
        self._socket, child_socket = socket.socketpair()
        self._command_ids = itertools.count(1)
        self._responses: dict[int, Future[Any]] = {}
        self._listeners: dict[str, Callable[[Any], None]] = {}
        self._send_lock = threading.Lock()
        # Chromium reads commands from descriptor 3, and writes to 4.
        script = f"exec chromium {OPTIONS} --user-data-dir={Path.cwd()}/chromium 3<&0 4>&0"
        self.process = start_process("chromium", ["sh", "-c", script], stdin=child_socket)
        threading.Thread(target=self._receive_messages, daemon=True).start()

    def _receive_messages(self) -> None:
        remainder = b""
        while chunk := self._socket.recv(1 << 16):
            *texts, remainder = (remainder + chunk).split(b"\0")
            for message in map(json.loads, texts):
                if "id" in message:
                    self._responses.pop(message["id"]).set_result(message)
                elif message["method"] == "Runtime.bindingCalled":
                    self._listeners[message["sessionId"]](json.loads(message["params"]["payload"]))

    def send_command(self, method: str, session_id: str | None = None, **parameters: Any) -> Any:
        command_id = next(self._command_ids)
        future = self._responses[command_id] = Future()
        command = {"id": command_id, "method": method, "params": parameters}
        command |= {"sessionId": session_id} if session_id else {}
        with self._send_lock:
            self._socket.sendall(json.dumps(command).encode() + b"\0")
        response = future.result(COMMAND_TIMEOUT_S)
        require_condition("error" not in response, f"{method}: {response}")
        return response["result"]

    def create_context(self) -> str:
        """Returns the id of a context with storage of its own."""
        return str(self.send_command("Target.createBrowserContext")["browserContextId"])

    def open_window(self, context_id: str, listener: Callable[[Any], None]) -> tuple[str, str]:
        """Returns the target id and the session id. `listener` gets the decoded argument of each
        call of the page's `sendRecord(json)`.
        """
        target_id = self.send_command(
            "Target.createTarget", url="about:blank", browserContextId=context_id, newWindow=True
        )["targetId"]
        session = self.send_command("Target.attachToTarget", targetId=target_id, flatten=True)
        session_id = session["sessionId"]
        self._listeners[session_id] = listener
        self.send_command("Runtime.enable", session_id)
        self.send_command("Runtime.addBinding", session_id, name="sendRecord")
        return target_id, session_id
