# Backup and restore

**Problem.** The runbook restored by copying files into every data directory and forcing a recovery. The cluster needed its old node ids, and every viewer that had seen a later map was refused
as `map_behind` until the operator guessed a higher number.

## Where a restore happens
Offline, into data directories, it keeps the old layout and needs a shell on each machine. **Online, into a new cluster**, was chosen: it is one command, works for any trackers and shard count, and can be repeated.
Titles are merged by the rule that servers use when they hand records back, so a restore never undoes a later withdrawal. My first design required an empty catalogue. That was wrong:
running servers refill a new cluster's catalogue within seconds, before the operator gets to type the command.

## The map version

| Option | Why not |
|---|---|
| The backup's version plus a margin | Restoring one backup twice gives the same number, and the first cluster has moved past it |
| Raise it when a viewer reports a higher one | Viewers are not trusted, and each raise is a full snapshot |
| Raise it on every forced recovery | The released procedure's `push --as-version 100` would then be refused |
| Unix seconds | A followed server can publish faster than once a second |
| **Unix milliseconds** | Chosen. `--as-version` is capped by the same clock, so no version is ever ahead of it. A wrong clock costs liveness only |

The routing version has the same fault: clients ignore a route older than theirs. It is the control table's revision, whose high 32 bits are an epoch. A restore sets the epoch to
the Unix time in hours, which keeps revisions below 2^53. Two restores within one hour share an epoch; clients then follow redirects less well until the revision catches up.

**Tried with real processes.** A directory from the release was resumed, backed up at map version 1, and moved on to version 3 with one more title and a withdrawal. All tracker data was deleted
while a viewer kept running. After the restore, that viewer was refused no more and read 40 MB correctly, the later title was back, and the withdrawn one stayed withdrawn.
