"""A server's process."""

from pathlib import Path
from typing import Any

from harness.http_client import fetch_metrics, send_request
from harness.service import Service

SERVER_PORT, SERVER_HEALTH_PORT = 7410, 7411


def fetch_title_resource(
    endpoint: str, descriptor: Any, resource: str, **options: Any
) -> tuple[int, bytes]:
    """Requests `manifest` or `pieces/N` from a server, with the descriptor's access pass."""
    url = f"https://{endpoint}/v1/titles/{descriptor['title']['id']}/{resource}"
    headers = {"Authorization": f"Sowatch-Pass {descriptor['access_pass']}"}
    return send_request(url, headers=headers, **options)


class Server(Service):
    role = "server"

    @property
    def address(self) -> str:
        return str(self.config["listen_address"].rpartition(":")[0])

    @property
    def content_directory(self) -> Path:
        return Path(self.config["content_directory"])

    @property
    def health_url(self) -> str:
        scheme = "https" if "health_tls" in self.config else "http"
        return f"{scheme}://{self.config['health_address']}"

    def get_readiness_url(self) -> str:
        return f"{self.health_url}/readyz"

    def get_health_url(self) -> str:
        return f"{self.health_url}/healthz"

    def has_title_file(self, content: bytes) -> bool:
        """Returns whether a title file, also a renamed one, holds `content`."""
        files = self.content_directory.glob("*.title*")
        return any(file.read_bytes().endswith(content) for file in files)

    def fetch_metrics(self) -> dict[str, float]:
        return fetch_metrics(f"{self.health_url}/metrics")
