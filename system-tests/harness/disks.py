"""File systems in the test's mount namespace, and their faults."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from harness.processes import run_command
from harness.waiting import log_message, require_condition

LOOP_DEVICE_MAJOR = 7


def mount_tmpfs(directory: Path | str, size_mib: int, options: str = "rw") -> None:
    Path(directory).mkdir(parents=True, exist_ok=True)
    run_command(f"mount -t tmpfs -o size={size_mib}m,{options} tmpfs", directory)


def mount_loop_device(directory: Path, size_mib: int) -> None:
    """Mounts a new ext4 file system."""
    directory.mkdir(parents=True, exist_ok=True)
    image_file = directory.with_suffix(".img")
    run_command(f"truncate --size {size_mib}M", image_file)
    run_command("mkfs.ext4 -q", image_file)
    run_command("mount -o loop", image_file, directory)


def fill_disk(directory: Path) -> None:
    """Uses up all the space of the tmpfs that is mounted on `directory`."""
    require_condition(directory.is_mount(), f"{directory} is not a mount point")
    log_message(f"fill {directory.parent.name}/{directory.name}")
    size_bytes = shutil.disk_usage(directory).used + (8 << 20)
    run_command(f"mount -o remount,size={size_bytes}", directory)
    with (directory / "filler").open("ab", buffering=0) as filler, contextlib.suppress(OSError):
        while True:
            filler.write(bytes(4096))


def free_disk(directory: Path, size_mib: int) -> None:
    (directory / "filler").unlink()
    run_command(f"mount -o remount,size={size_mib}m", directory)


@contextlib.contextmanager
def freeze_disk(directory: Path) -> Iterator[None]:
    """Makes writes hang on the loop device that is mounted on `directory`."""
    require_condition(
        directory.is_mount() and os.major(directory.stat().st_dev) == LOOP_DEVICE_MAJOR,
        f"{directory} is not the mount point of a loop device",
    )
    log_message(f"freeze {directory.parent.name}/{directory.name}")
    run_command("fsfreeze --freeze", directory)
    try:
        yield
    finally:
        run_command("fsfreeze --unfreeze", directory)
