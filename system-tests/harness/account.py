"""An account service's process and its API."""

import functools
import re
import urllib.parse
from typing import Any

from harness import processes
from harness.builds import Build
from harness.http_client import send_json_request
from harness.service import Service
from harness.waiting import require_condition, wait_until

ACCOUNT_PORT = 7420


@functools.cache
def _supports_login(build: Build) -> bool:
    usage = processes.run_sowatch("--help", build=build).stdout
    return re.search(r"^ +subject ", usage, re.MULTILINE) is not None


class AccountService(Service):
    role = "account"

    @property
    def url(self) -> str:
        return f"{'https' if 'tls' in self.config else 'http'}://{self.config['listen_address']}"

    def start_process(self) -> None:
        """Declares the catalogue public unless there is a login, as the upgrade steps require."""
        self.config.pop("public_catalogue", None)
        if _supports_login(self.build) and "login" not in self.config:
            self.config["public_catalogue"] = True
        super().start_process()

    def get_readiness_url(self) -> str:
        return f"{self.url}/healthz"

    def get_health_url(self) -> str:
        return self.get_readiness_url()

    def fetch_credential(self, previous: str | None = None) -> str:
        """Returns a new viewer's credential, or renews `previous`."""
        headers = {"Authorization": f"Bearer {previous}"} if previous else {}
        status, content = send_json_request(f"{self.url}/v1/credentials", "POST", headers=headers)
        require_condition(status == 200, f"POST /v1/credentials: {status} {content}")
        return str(content["credential"])

    @functools.cached_property
    def default_credential(self) -> str:
        return self.fetch_credential()

    def fetch_descriptor(
        self, name: str, credential: str | None = None, **parameters: object
    ) -> tuple[int, Any]:
        query = urllib.parse.urlencode({"title": name, **parameters}, quote_via=urllib.parse.quote)
        headers = {"Authorization": f"Bearer {credential or self.default_credential}"}
        return send_json_request(f"{self.url}/v1/descriptor?{query}", headers=headers)

    def fetch_title_id(self, name: str) -> int | None:
        """Returns the id in the descriptor of `name`, or None if that is refused."""
        status, descriptor = self.fetch_descriptor(name)
        return descriptor["title"]["id"] if status == 200 else None

    def wait_for_descriptor(
        self, name: str, server_count: int = 0, credential: str | None = None
    ) -> Any:
        def fetch_complete_descriptor() -> Any:
            status, descriptor = self.fetch_descriptor(name, credential)
            return status == 200 and len(descriptor["servers"]) >= server_count and descriptor

        return wait_until(fetch_complete_descriptor, f"a descriptor of {name}")
