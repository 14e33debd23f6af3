# full-disk-start: the first start on a full disk exits

Status: fixed

Found by a model testing the SDK on a full ext4 disk. `watch` exited with "No space left on device" if its state directory did not exist yet. Earlier tests used tmpfs, where a directory needs no block.

**Cause.** `StateDirectory.open` created the directory before the code that tolerates failed writes.

**Fix.** A failure to create it counts as any other failed write: the viewer warns, plays from memory, and tries again with each later write. A path that is not permitted, or that leads through a file, is still an error, since no retry would help.

**Tests.** `StateDamageTest.playsFromMemoryIfTheDirectoryCannotBeCreated` and `viewer/first_start_on_full_disk_fails`.
