"""A server's process."""

from pathlib import Path

from harness.http_client import fetch_metrics
from harness.service import Service

SERVER_PORT, SERVER_HEALTH_PORT = 7410, 7411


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
        return f"http://{self.config['health_address']}"

    def get_readiness_url(self) -> str:
        return f"{self.health_url}/readyz"

    def fetch_metrics(self) -> dict[str, float]:
        return fetch_metrics(f"{self.health_url}/metrics")
