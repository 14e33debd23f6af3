"""Runs `sowatch` processes for the benchmarks, in a temporary directory."""

import contextlib
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path


class LocalCluster:
    """One tracker, one server and the account service, and further processes beside them."""

    def __init__(self, launcher: Path, directory: Path) -> None:
        self.launcher = launcher
        self.directory = directory
        self.environment = dict(os.environ)
        self.processes: list[subprocess.Popen[bytes]] = []

    def run_command(self, *arguments: object) -> None:
        command = [str(each) for each in (self.launcher, *arguments)]
        subprocess.run(command, check=True, env=self.environment, stdout=subprocess.DEVNULL)

    def start_process(
        self, name: str, ready_text: str, *arguments: object
    ) -> subprocess.Popen[bytes]:
        """Starts a command, and waits until NAME.log contains ready_text."""
        log = self.directory / f"{name}.log"
        with log.open("w") as output:
            process = subprocess.Popen(
                [str(each) for each in (self.launcher, *arguments)],
                stdout=output,
                stderr=output,
                env=self.environment,
                start_new_session=True,
            )
        self.processes.append(process)
        while ready_text not in log.read_text():
            if process.poll() is not None:
                raise RuntimeError(f"{name} has exited: {log.read_text()}")
            time.sleep(0.01)
        return process


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def start_cluster(launcher: Path, server_count: int = 1) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory(prefix="sowatch-benchmark-") as directory:
        cluster = LocalCluster(launcher, Path(directory))
        try:
            counts = f"--tracker-count 1 --server-count {server_count} --shard-count 1".split()
            cluster.start_process(
                "cluster", "Ctrl-C", "cluster", "up", "--directory", f"{directory}/cluster", *counts
            )
            for line in Path(directory, "cluster/environment").read_text().splitlines():
                key, value = line.removeprefix("export ").split("=", 1)
                cluster.environment[key] = value
            yield cluster
        finally:
            for process in cluster.processes:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
                    process.wait()
