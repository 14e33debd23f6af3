"""A tracker's process and its admin API."""

import shutil
import urllib.parse
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.builds import Build
from harness.http_client import fetch_metrics, send_json_request
from harness.network import Host
from harness.service import Service
from harness.waiting import SetupError, log_message, require_condition

DATAGRAM_PORT, REPLICATION_PORT, ADMIN_PORT, EXCHANGE_PORT = 7400, 7401, 7402, 7403
OPERATOR_CREDENTIAL_FILE = "operator.credential"


def create_operator_headers() -> dict[str, str]:
    return {"Authorization": f"Bearer {Path(OPERATOR_CREDENTIAL_FILE).read_text().strip()}"}


def create_write_headers(base_revision: object) -> dict[str, str]:
    return {"Sowatch-Request-Id": uuid.uuid4().hex, "Sowatch-Base-Revision": str(base_revision)}


class Tracker(Service):
    """Serving thread N listens on DATAGRAM_PORT + N. A test may mount a disk on disk_directory."""

    role = "tracker"
    java_options = "-Xms96m -Xmx512m -XX:TieredStopAtLevel=1"

    def __init__(
        self,
        name: str,
        address: str,
        group_id: int,
        config: dict[str, Any],
        secret_files: Sequence[str],
        build: Build,
    ) -> None:
        super().__init__(name, config, secret_files, build)
        self.node_id: int = config["node_id"]
        self.address = address
        # The process's Unix group, by which a firewall recognizes its outbound packets.
        self.group_id = group_id
        self.host: Host | None = None
        self.disk_directory = self.directory / "disk"
        self.data_directory = self.disk_directory / "data"
        self.disk_directory.mkdir()
        config.setdefault("data_directory", str(self.data_directory))

    @property
    def url(self) -> str:
        return self._get_listener_url("admin")

    @property
    def exchange_url(self) -> str:
        return self._get_listener_url("exchange")

    def _get_listener_url(self, key: str) -> str:
        listener = self.config[key]
        return f"{'https' if 'tls' in listener else 'http'}://{listener['address']}"

    def get_prefix(self) -> list[object]:
        host_prefix = self.host.prefix if self.host else []
        return [*host_prefix, "setpriv", f"--regid={self.group_id}", "--keep-groups", *self.prefix]

    def get_readiness_url(self) -> str:
        return f"{self.url}/ready"

    def get_health_url(self) -> str:
        return f"{self.url}/health"

    def erase_data(self) -> None:
        log_message(f"{self.name}: erase data_directory")
        shutil.rmtree(self.data_directory)

    def destroy_node(self) -> None:
        self.stop_process()
        self.erase_data()

    def change_address(self, address: str) -> None:
        """Moves each listener of a stopped tracker. The seeds of all trackers stay unchanged."""
        for key in ("datagram_address", "replication_address"):
            self.config[key] = self.config[key].replace(self.address, address)
        for listener in (self.config[key] for key in ("admin", "exchange") if key in self.config):
            listener["address"] = listener["address"].replace(self.address, address)
        self.address = address
        if self.host:
            self.host.join_bridge(f"{address}/24")

    def set_firewall(self, *rules: str) -> None:
        """Replaces the inbound rules of the tracker's own host."""
        if self.host is None:
            raise SetupError(f"{self.name} has no host of its own; pass has_hosts=True")
        self.host.set_firewall(*rules)

    def call_api(
        self,
        method: str,
        path: str,
        body: object = None,
        timeout_s: float = 20,
        headers: Mapping[str, str] | None = None,
        **query: object,
    ) -> tuple[int, Any]:
        """Sends one request as the operator. The status is 0 if there is no response.

        Unless `headers` is given, a write is preceded by a request for its base revision, and is
        not sent if that fails.
        """
        if headers is None and method != "GET" and path.startswith("/v1/"):
            revision_path = "/v1/recovery/revision" if path == "/v1/recovery" else "/v1/revision"
            status, revision = self.call_api("GET", revision_path, timeout_s=timeout_s)
            if status != 200:
                return status, revision
            headers = create_write_headers(revision)
        parameters = {name: value for name, value in query.items() if value is not None}
        url = self.url + path + (f"?{urllib.parse.urlencode(parameters)}" if parameters else "")
        all_headers = {**create_operator_headers(), **(headers or {})}
        return send_json_request(url, method, body, all_headers, timeout_s)

    def fetch_write_headers(self) -> dict[str, str]:
        """Returns the headers for one write that is sent later, or more than once."""
        return create_write_headers(self.require_response("GET", "/v1/revision"))

    def require_response(self, method: str, path: str, body: object = None, **options: Any) -> Any:
        status, content = self.call_api(method, path, body, **options)
        require_condition(status == 200, f"{method} {path} on {self.name}: {status} {content}")
        return content

    def fetch_json(self, path: str, **options: Any) -> Any:
        """Returns the body of a response with status 200, or else None."""
        status, content = self.call_api("GET", path, **options)
        return content if status == 200 else None

    def fetch_metrics(self) -> dict[str, float]:
        return fetch_metrics(f"{self.url}/metrics")

    def list_records(self) -> list[tuple[int, str, str]]:
        """Returns the catalogue as sorted (id, name, state) tuples."""
        return sorted(
            (record["entry"]["title"]["id"], record["entry"]["name"], record["state"])
            for record in self.require_response("GET", "/v1/catalogue/records")
        )
