"""Commands that run to completion, and processes that run in the background."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.builds import BUILD, Build
from harness.waiting import SetupError, log_message

COMMAND_JAVA_OPTIONS = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xms32m -Xmx512m"
Result = subprocess.CompletedProcess[str]


def run_command(
    text: str, *arguments: object, prefix: Sequence[object] = (), input_text: str | None = None
) -> str:
    """Runs the words of `text`, followed by `arguments`. Returns the standard output."""
    command = [*map(str, prefix), *text.split(), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, input=input_text)
    if result.returncode:
        raise SetupError(f"{' '.join(command)}: {describe_result(result)}")
    return result.stdout


def describe_result(result: Result) -> str:
    output = " ".join((result.stdout + result.stderr).split())
    return f"exit status {result.returncode}: {output[:400]}"


def run_sowatch(
    *arguments: object,
    check: bool = True,
    timeout_s: float = 200,
    prefix: Sequence[object] = (),
    environment: Mapping[str, str] | None = None,
    java_options: str = COMMAND_JAVA_OPTIONS,
    build: Build = BUILD,
) -> Result:
    """Runs a command, and kills it after `timeout_s`. With `check`, a failure is a SetupError."""
    command = [str(each) for each in (*prefix, build.launcher, *arguments)]
    process = subprocess.Popen(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        env={**os.environ, "SOWATCH_JAVA_OPTIONS": java_options, **(environment or {})},
    )
    try:
        output, errors = process.communicate(timeout=timeout_s)
    except subprocess.TimeoutExpired:
        process.kill()
        output, errors = process.communicate()
    result = subprocess.CompletedProcess(command, process.returncode, output, errors)
    summary = f"sowatch {' '.join(map(str, arguments))[:200]}: {describe_result(result)}"
    log_message(summary)
    if check and result.returncode:
        raise SetupError(summary)
    return result


class Process:
    """A process group, with its standard output in NAME.out and its standard error in NAME.log."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.output_file = Path(f"{name}.out").resolve()
        self.log_file = Path(f"{name}.log").resolve()
        self._popen: subprocess.Popen[str] | None = None

    def start_command(
        self,
        command: Sequence[object],
        environment: Mapping[str, str] | None = None,
        **popen_options: Any,
    ) -> None:
        log_message(f"{self.name}: start")
        with self.output_file.open("w") as output, self.log_file.open("a") as log:
            options: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": log}
            self._popen = subprocess.Popen(
                [str(each) for each in command],
                env={**os.environ, **(environment or {})},
                start_new_session=True,
                text=True,
                **(options | popen_options),
            )

    @property
    def popen(self) -> subprocess.Popen[str]:
        if self._popen is None:
            raise SetupError(f"{self.name} has not been started")
        return self._popen

    def is_running(self) -> bool:
        return self._popen is not None and self._popen.poll() is None

    def send_signal(self, signal_number: signal.Signals) -> None:
        log_message(f"{self.name}: {signal_number.name}")
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.popen.pid, signal_number)

    def stop_process(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        if self.is_running():
            self.send_signal(signal_number)
            self.popen.wait(90)

    def wait_for_exit(self, timeout_s: float = 200) -> Result:
        exit_status = self.popen.wait(timeout_s)
        return subprocess.CompletedProcess(
            self.popen.args, exit_status, self.read_output(), self.read_log()
        )

    def read_output(self) -> str:
        return self.output_file.read_text(errors="replace")

    def read_log(self) -> str:
        return self.log_file.read_text(errors="replace")

    def read_last_log_line(self) -> str:
        return (self.read_log().strip().splitlines() or [""])[-1]


def start_process(
    name: str,
    command: Sequence[object],
    environment: Mapping[str, str] | None = None,
    **popen_options: Any,
) -> Process:
    process = Process(name)
    process.start_command(command, environment, **popen_options)
    return process
