"""A tracker's ext4 file system, whose image is in memory, and its faults."""

import fcntl
import os
import shutil
import signal
import struct
import time

from harness.disks import LOOP_DEVICE_MAJOR, mount_tmpfs
from harness.processes import run_command
from harness.waiting import log_message, require_condition

DISK_MIB = 768
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
PAGE_BYTES = 4096
DAMAGE_KINDS = ("flip_bits", "delete", "truncate", "zero_first_page")


class TrackerDisk:
    def __init__(self, tracker):
        self.tracker, self.directory = tracker, tracker.disk_directory
        scratch_directory = tracker.directory / "scratch"
        self.image_file = scratch_directory / "disk.img"
        self.backup_directory = scratch_directory / "backup"
        mount_tmpfs(scratch_directory, 2 * DISK_MIB)
        run_command(f"truncate --size {DISK_MIB}M", self.image_file)
        run_command("mkfs.ext4 -q -m 0", self.image_file)
        self.mount_disk()

    def mount_disk(self):
        run_command("mount -o loop,discard", self.image_file, self.directory)

    def remove_disk(self):
        run_command("umount", self.directory)
        self.image_file.unlink()

    def discard_unsynced_writes(self):
        """Emulates power loss. The tracker must have stopped."""
        log_message(f"{self.tracker.name}: discard unsynced writes")
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            major = os.major(os.fstat(descriptor).st_dev)
            require_condition(
                major == LOOP_DEVICE_MAJOR and self.directory.is_mount(),
                f"{self.directory} is not a loop mount: device major {major}",
            )
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
        finally:
            os.close(descriptor)
        run_command("umount", self.directory)
        self.mount_disk()

    def back_up_data(self):
        self.tracker.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.rmtree(self.backup_directory, ignore_errors=True)
        run_command("cp -a", self.tracker.data_directory, self.backup_directory)
        self.tracker.send_signal(signal.SIGCONT)

    def restore_data(self):
        log_message(f"{self.tracker.name}: restore the old copy of data_directory")
        shutil.rmtree(self.tracker.data_directory)
        run_command("cp -a", self.backup_directory, self.tracker.data_directory)
        # Otherwise a later power loss would discard the restored files, which the tracker did not
        # write.
        run_command("sync --file-system", self.tracker.data_directory)

    def damage_files(self, pattern, kind, generator):
        """Damages each nonempty file that matches `pattern`. The tracker must have stopped."""
        directory = self.tracker.data_directory
        paths = [path for path in directory.glob(pattern) if path.is_file() and path.stat().st_size]
        require_condition(paths, f"no nonempty file in {directory} matches {pattern}")
        log_message(f"{self.tracker.name}: {kind} in {len(paths)} files that match {pattern}")
        for path in paths:
            content = bytearray(path.read_bytes())
            if kind == "delete":
                path.unlink()
                continue
            if kind == "truncate":
                content = content[: generator.randrange(len(content))]
            elif kind == "zero_first_page":
                content[:PAGE_BYTES] = bytes(min(PAGE_BYTES, len(content)))
            else:
                # Most of a write-ahead file is padding, so a bit near the start of a page.
                for offset in range(0, len(content), 8 * PAGE_BYTES):
                    index = offset + generator.randrange(min(64, len(content) - offset))
                    content[index] ^= 1 << generator.randrange(8)
            path.write_bytes(content)
        run_command("sync --file-system", directory)

    def fill_disk(self):
        log_message(f"{self.tracker.name}: fill the disk")
        with (self.directory / "filler").open("ab") as filler:
            offset, length = os.fstat(filler.fileno()).st_size, 64 << 20
            while length >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), offset, length)
                    offset += length
                except OSError:
                    length //= 2

    def free_disk(self):
        log_message(f"{self.tracker.name}: free the disk")
        (self.directory / "filler").unlink()
