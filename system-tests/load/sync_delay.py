"""Slows a tracker's synced writes, with the library of sync_delay.c."""

import struct
from pathlib import Path

from harness.processes import run_command
from harness.waiting import log_message


def preload_sync_delay(cluster):
    """Call before the trackers start."""
    library_file = Path("sync_delay.so").resolve()
    run_command("gcc -O2 -shared -fPIC -o", library_file, Path(__file__).with_name("sync_delay.c"))
    for tracker in cluster.trackers.values():
        delay_file = tracker.directory / "sync-delay"
        delay_file.write_bytes(bytes(4))
        tracker.environment = {"LD_PRELOAD": str(library_file), "SYNC_DELAY_FILE": str(delay_file)}


def set_sync_delay(tracker, delay_ms):
    log_message(f"{tracker.name}: sync delay {delay_ms} ms")
    with open(tracker.environment["SYNC_DELAY_FILE"], "r+b") as delay_file:
        delay_file.write(struct.pack("I", delay_ms))
