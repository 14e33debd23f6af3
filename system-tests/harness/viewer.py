"""A `sowatch watch` process and its gateway."""

import json
import signal
import urllib.parse
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.builds import Build
from harness.http_client import send_request
from harness.processes import Process
from harness.waiting import require_condition, wait_until


class Viewer(Process):
    """Its state directory is NAME. `url` is None if it exited without opening the title."""

    def __init__(
        self,
        name: str,
        title: str,
        options: Sequence[object],
        environment: Mapping[str, str],
        prefix: Sequence[object],
        build: Build,
        timeout_s: float,
    ) -> None:
        super().__init__(name)
        self.state_directory = Path(name).resolve()
        arguments = ["watch", "--json", "--state-directory", name, *options, "--", title]
        self.start_command([*prefix, build.launcher, *arguments], environment)
        wait_until(
            lambda: not self.is_running() or self._read_documents(), f"{name}'s URL", timeout_s, 0.1
        )
        documents = self._read_documents()
        self.url: str | None = documents[0]["url"] if documents else None

    def _read_documents(self) -> list[Any]:
        documents: list[Any] = []
        text = self.read_output()
        while True:
            try:
                document, end_index = json.JSONDecoder().raw_decode(text)
            except ValueError:
                return documents
            documents.append(document)
            text = text[end_index:].lstrip()

    def get_url(self, relative_path: str | None = None) -> str:
        require_condition(self.url, f"{self.name} exited: {self.read_last_log_line()}")
        return urllib.parse.urljoin(str(self.url), relative_path)

    def read_file(
        self,
        relative_path: str | None = None,
        timeout_s: float = 70,
        headers: Mapping[str, str] | None = None,
    ) -> tuple[int, bytes]:
        """Returns the status and the body; without a URL, status 0 and the log's last line."""
        if self.url is None:
            return 0, self.read_last_log_line().encode()
        return send_request(self.get_url(relative_path), headers=headers, timeout_s=timeout_s)

    def read_range(
        self, offset: int, byte_count: int, relative_path: str | None = None, timeout_s: float = 70
    ) -> tuple[int, bytes]:
        headers = {"Range": f"bytes={offset}-{offset + byte_count - 1}"}
        return self.read_file(relative_path, timeout_s, headers)

    def stop_with_statistics(self) -> Any:
        """Returns the statistics that the process prints on SIGTERM."""
        self.stop_process(signal.SIGTERM)
        return self._read_documents()[1]
