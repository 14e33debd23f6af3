"""What trackers, servers and account services have in common."""

import json
import os
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.builds import Build
from harness.http_client import send_request
from harness.processes import Process
from harness.waiting import require_condition, wait_until


class Service(Process):
    """A role's process, with a directory NAME for its configuration and copies of its secrets.

    Changes to `config`, `java_options`, `prefix`, `environment` and `build` take effect at the
    next start. Relative paths in `config` start from that directory.
    """

    role: str
    java_options = "-Xms32m -Xmx512m -XX:TieredStopAtLevel=1"

    def __init__(
        self, name: str, config: dict[str, Any], secret_files: Sequence[str], build: Build
    ) -> None:
        super().__init__(name)
        self.config = config
        self.build = build
        self.prefix: list[object] = []
        self.environment: dict[str, str] = {}
        self.directory = Path(name).resolve()
        self.config_file = self.directory / "config.yaml"
        self.directory.mkdir()
        for file_name in secret_files:
            self.install_file(file_name)

    def install_file(self, source: Path | str, file_name: str | None = None) -> None:
        """Atomically replaces the service's copy of a file."""
        destination = self.directory / (file_name or Path(source).name)
        shutil.copy(source, f"{destination}.new")
        os.replace(f"{destination}.new", destination)

    def start_process(self) -> None:
        self.config_file.write_text(json.dumps(self.config, indent=2))
        # On one core a JVM would choose another collector and pool sizes than in production.
        minimum_option = "-XX:ActiveProcessorCount=2 " if len(os.sched_getaffinity(0)) < 2 else ""
        self.start_command(
            [*self.get_prefix(), self.build.launcher, self.role, "--config", self.config_file],
            {"SOWATCH_JAVA_OPTIONS": minimum_option + self.java_options, **self.environment},
        )

    def get_prefix(self) -> list[object]:
        return self.prefix

    def get_readiness_url(self) -> str:
        raise NotImplementedError

    def get_health_url(self) -> str:
        raise NotImplementedError

    def is_alive(self) -> bool:
        return send_request(self.get_health_url(), timeout_s=3)[0] == 200

    def is_ready(self) -> bool:
        return send_request(self.get_readiness_url(), timeout_s=3)[0] == 200

    def is_started_successfully(self, timeout_s: float = 90) -> bool:
        """Waits until the process is ready or has exited."""
        wait_until(lambda: not self.is_running() or self.is_ready(), self.name, timeout_s)
        return self.is_running()

    def wait_until_ready(self, timeout_s: float = 90) -> None:
        is_started = self.is_started_successfully(timeout_s)
        require_condition(is_started, f"{self.name} exited: {self.read_last_log_line()}")
