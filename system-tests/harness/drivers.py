"""Runs the Java programs of drivers/, which use the SDK."""

import json
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.builds import BUILD, SUITE_DIRECTORY, find_java_home
from harness.cluster import Cluster
from harness.processes import Process, run_command, start_process
from harness.waiting import SetupError, log_message, read_clock, require_condition, wait_until

CLASS_DIRECTORY = "driver-classes"
# The events of all ViewerHost processes, each with the `time` of its arrival.
viewer_events: list[dict[str, Any]] = []


def start_driver(
    name: str,
    class_name: str,
    *arguments: object,
    java_options: str = "-Xmx768m",
    **popen_options: Any,
) -> Process:
    binary_directory = find_java_home() / "bin"
    class_path = f"{BUILD.class_path}:{CLASS_DIRECTORY}"
    if not Path(CLASS_DIRECTORY, f"{class_name}.class").exists():
        source_file = SUITE_DIRECTORY / "drivers" / f"{class_name}.java"
        run_command(
            "",
            binary_directory / "javac",
            "-proc:none",
            "-cp",
            class_path,
            "-d",
            CLASS_DIRECTORY,
            source_file,
        )
    command = [binary_directory / "java", *java_options.split(), "-cp", class_path, class_name]
    return start_process(name, [*command, *arguments], **popen_options)


def require_exit_status(
    driver: Process, timeout_s: float, allowed_statuses: Sequence[int] = (0,)
) -> int:
    exit_status = driver.popen.wait(timeout_s)
    require_condition(
        exit_status in allowed_statuses,
        f"{driver.name} exited with {exit_status}: {driver.read_log()}",
    )
    return exit_status


def find_events(
    kind: str, viewer: str | None = None, since: float = 0, **fields: object
) -> list[dict[str, Any]]:
    return [
        event
        for event in list(viewer_events)
        if event["kind"] == kind
        and viewer in (None, event["viewer"])
        and event["time"] >= since
        and all(event[key] == value for key, value in fields.items())
    ]


class ViewerHost:
    """A JVM with any number of SDK viewers. drivers/ViewerHost.java has its commands and events."""

    def __init__(self, cluster: Cluster, name: str = "viewers") -> None:
        java_options = f"@{BUILD.directory}/bin/jvm/common.args -XX:+UseSerialGC -Xmx1200m"
        process = start_driver(
            name,
            "ViewerHost",
            cluster.account.url,
            java_options=java_options,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.process = process
        assert process.popen.stdin and process.popen.stdout
        self._input, self._output = process.popen.stdin, process.popen.stdout
        self._event_file = Path(f"{name}.jsonl")
        require_condition(self._output.readline(), f"{name} exited: {process.read_log()}")
        threading.Thread(target=self._read_events, daemon=True).start()

    def _read_events(self) -> None:
        with self._event_file.open("w", buffering=1) as event_file:
            for line in self._output:
                try:
                    event = {"time": round(read_clock(), 3), **json.loads(line)}
                except ValueError:
                    log_message(f"viewer output: {line.rstrip()}")
                    continue
                viewer_events.append(event)
                print(json.dumps(event), file=event_file)

    def send_command(self, command: str, viewer: str, **options: object) -> None:
        words = [f"{key}={value}" for key, value in options.items()]
        print(command, viewer, *words, file=self._input, flush=True)

    def open_title(self, viewer: str, title: str) -> None:
        """Repeats the command until the account service has located the title."""
        for _ in range(60):
            since = round(read_clock(), 3)
            self.send_command("open", viewer, title=title)
            results = wait_until(
                lambda: find_events("opened", viewer, since)
                or find_events("command_error", viewer, since),
                f"the result of opening {title}",
                interval_s=0.1,
            )
            if results[0]["kind"] == "opened":
                return
            time.sleep(0.5)
        raise SetupError(f"viewer {viewer} cannot open {title}: {results[0]}")

    def start_viewer(self, viewer: str, title: str, **options: object) -> None:
        self.send_command("start", viewer, **options)
        self.open_title(viewer, title)

    def download_title(self, viewer: str, **options: object) -> None:
        since = read_clock()
        self.send_command("play", viewer, speed=0, **options)
        wait_until(
            lambda: find_events("read_end", viewer, since), f"the download of {viewer}", 200, 0.1
        )
