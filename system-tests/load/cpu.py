"""Measures and limits a process's CPU time."""

import contextlib
import os
from pathlib import Path

from harness.script import cleanups

QUOTA_PERIOD_US = 20_000


def read_cpu_seconds(process):
    fields = Path(f"/proc/{process.popen.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_work_seconds(process):
    """Returns the CPU time of the live threads, without those of the C2 compiler."""
    seconds = 0
    for task in Path(f"/proc/{process.popen.pid}/task").glob("*"):
        with contextlib.suppress(OSError, IndexError):
            if not (task / "comm").read_text().startswith("C2"):
                seconds += int((task / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def set_affinity(process, cores):
    for thread_id in os.listdir(f"/proc/{process.popen.pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)


class CpuQuota:
    """A cgroup for one process, which is killed when the test ends."""

    def __init__(self, process):
        self.process = process
        self.is_version_1 = Path("/sys/fs/cgroup/cpu/cpu.cfs_quota_us").exists()
        name = f"{Path.cwd().name}-{process.name}"
        self.directory = Path("/sys/fs/cgroup", "cpu" if self.is_version_1 else "", name)
        self.directory.mkdir()
        cleanups.callback(self.remove_cgroup)
        (self.directory / "cgroup.procs").write_text(str(process.popen.pid))

    def set_core_count(self, core_count):
        """None removes the limit."""
        quota_us = core_count and max(1000, round(core_count * QUOTA_PERIOD_US))
        if self.is_version_1:
            (self.directory / "cpu.cfs_period_us").write_text(str(QUOTA_PERIOD_US))
            (self.directory / "cpu.cfs_quota_us").write_text(str(quota_us or -1))
        else:
            (self.directory / "cpu.max").write_text(f"{quota_us or 'max'} {QUOTA_PERIOD_US}")

    def remove_cgroup(self):
        self.set_core_count(None)
        self.process.stop_process()
        self.directory.rmdir()
