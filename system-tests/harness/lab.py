"""A `sowatch lab run` process."""

import json
import math
import re
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.builds import BUILD
from harness.cluster import CERTIFICATE_FILE, KEY_FILE, Cluster
from harness.processes import Process
from harness.waiting import SetupError, log_message, read_clock, require_condition

REPORT_FILE = "report.json"
SUMMARY_KEYS = (
    "viewer_count list_count violations violation_examples void_reasons gate late_share "
    "stall_share refusals unanswered_share expired_peer_share server_share list_p99_ms generator"
).split()


class Lab(Process):
    """Runs scenarios/steady.yaml, overridden by the YAML of `scenario_text`.

    The load goes to `cluster`. Without one, the lab starts or simulates its own trackers. Seconds
    count from the end of the warm-up.
    """

    def __init__(
        self,
        cluster: Cluster | None,
        scenario_text: str,
        java_options: str,
        *options: object,
        mode: str = "cluster",
        prefix: Sequence[object] = (),
    ) -> None:
        super().__init__("lab")
        self.scoring_start = math.inf
        self.report: Any = None
        base_file = BUILD.directory / "scenarios/steady.yaml"
        Path("scenario.yaml").write_text(f"extends: {base_file}\nname: case\n{scenario_text}")
        Path(REPORT_FILE).unlink(missing_ok=True)
        arguments = [
            "lab",
            "run",
            "scenario.yaml",
            "--mode",
            mode,
            "--report",
            REPORT_FILE,
            *options,
        ]
        if cluster:
            urls = ",".join(tracker.url for tracker in cluster.trackers.values())
            arguments += ["--trackers", urls, "--key-file", KEY_FILE]
            arguments += ["--trust-file", CERTIFICATE_FILE] if cluster.uses_tls else []
        self.start_command(
            [*prefix, BUILD.launcher, *arguments],
            {"SOWATCH_JAVA_OPTIONS": java_options},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        self._reader = threading.Thread(target=self._read_progress, daemon=True)
        self._reader.start()

    def _read_progress(self) -> None:
        with self.log_file.open("a", buffering=1) as log:
            for line in self.popen.stdout or ():
                log.write(f"{read_clock():.3f} {line}")
                if match := re.search(r"warming up: (\d+) of (\d+)", line):
                    self.scoring_start = read_clock() - int(match[1]) + int(match[2])

    def get_second(self) -> float:
        """Returns minus infinity before the warm-up has begun."""
        return read_clock() - self.scoring_start

    def wait_until_second(self, second: float) -> None:
        while self.get_second() < second:
            if not self.is_running():
                self._reader.join(2)
                raise SetupError(
                    f"the lab exited before second {second}: {self.read_log()[-1000:]}"
                )
            time.sleep(0.05)

    def wait_for_report(self, timeout_s: float = 900) -> Any:
        exit_status = self.popen.wait(timeout_s)
        self._reader.join(2)
        require_condition(
            Path(REPORT_FILE).exists(), f"the lab wrote no report: {self.read_log()[-1000:]}"
        )
        self.report = json.loads(Path(REPORT_FILE).read_text())
        summary = {key: self.report[key] for key in SUMMARY_KEYS if key in self.report}
        log_message(f"lab: exit status {exit_status}, {json.dumps(summary)}")
        return self.report

    def wait_for_valid_report(self) -> Any:
        """A run that the lab declares void is a SetupError."""
        void_reasons = self.wait_for_report().get("void_reasons")
        require_condition(not void_reasons, f"void run: {void_reasons}")
        return self.report

    def get_rate(self, key: str, start_second: int, end_second: int) -> float:
        """Returns the mean of one of the report's series."""
        values = self.report["series"][key][start_second:end_second]
        return float(sum(values) / len(values))
