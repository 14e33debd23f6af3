# A server's memory, its scans, and threads that die

## Manifests

A server decoded and kept every manifest: 32 bytes for each piece of the catalogue. It now keeps each file's header, and reads a piece's hash from the title file
when it verifies the piece, which is 32 bytes beside a read of 2 MB. A cache of at most 64 MB serves manifest requests, on the disk threads.

| Option | Why not |
|---|---|
| A cache of manifests for uploads too | Under a long tail, each cold piece would also read and hash a manifest |
| Mapping the files | 40,000 mappings approach `vm.max_map_count`, and a truncated file crashes a reader |

## Unverified files

One thread hashed unsealed files whole, in the order found. It now hashes one piece at a time of the file with the fewest bytes left. Round robin would make every file
of a large copy finish last, and more threads would only raise the number of large files that it takes.

Real server processes, one run each:

| | Before | After |
|---|---|---|
| Heap after a collection, 40,000 titles of 1,100 pieces | 1,393 MiB | 28 MiB |
| A 4 MB unsealed file is reported, behind one of 16 GB | 49 s | 0.6 s |

Two siblings: a named pipe called `ID.title` blocked the scan for good, and one unreadable link ended each scan before the remaining files.

## A dead thread

The scan thread died of `OutOfMemoryError` and the server stayed ready. The same could happen to the tracker's repeating tasks, its ALTO follower and its serving timers,
to the account service's cache warming, and to the timer of every agent; futures and event loops swallowed some of these errors without a log line.

| Option | Result |
|---|---|
| Readiness checks each thread | Needs a list of all threads, and leaves a process that nobody restarts |
| Catch the error and go on | The error strikes any thread, in the middle of any update |
| Exit on every uncaught exception | One bad request could then end all three replicas |
| **Loops survive exceptions, and an `Error` halts the process** | Chosen: `FatalErrors`, and `ExitOnOutOfMemoryError` for errors that a library catches |

A `StackOverflowError` in an HTTP handler only fails its request, because input can cause it.

## Title files and their checks

A title file is the magic `SWTF`, a 32-bit version (1), a 64-bit seal, the
[manifest](../docs/pieces.md#the-manifest) and the content. The seal is the file's own modification time.

| When | Check |
|---|---|
| A server finds a file whose modification time equals its seal | None; it is reported at once |
| It finds any other file, such as one copied without its times | It hashes the whole file before reporting it, smaller files first |
| Before it reports a file | The manifest's digest must be the catalogue's. It serves nothing of a file whose digest differs |
| A replaced title's retention has ended | It hashes the whole successor, and again each hour until the replaced title is deleted |
| Before an upload | It hashes the piece, unless it did so within 30 s and the file is unchanged |

After a failed check the server logs an error, counts the title in `damaged_titles` and stops
reporting it until the file is replaced. If it owns the file, it invalidates the seal, so that this outlasts a restart. It still serves the intact pieces. A file that was only missing or unreadable is checked again, and returns by itself.
A server that has been unable to list its directory for 10 s reports no title and is not ready. If a file blocks its scan for that long, or four reads for 4 s, it stops reporting that title and goes on with the others.

Only a copy of a title's own content is ever overwritten or deleted. A file that is in the way of a copy, or too damaged to identify, is renamed to
`ID.title.UUID.quarantined`. A renamed file stays until you remove it, or until a title without a file has the same content and takes it.

Pieces of at most 16 KiB need no block hashes. A server builds a missing or damaged tree when the title arrives or a viewer asks for it.
References may use `#EXT-X-DEFINE` variables. HLS interstitials, DVB subtitle fonts and chained or fallback MPDs count as references.
`publish --name` keeps the manifest of an `ID.title` file, and refuses a damaged one. Publishing 40,000 titles of 20 kB took 17 to 36 s (`tools/benchmark-publish`, three runs with 3 trackers on a busy 32-core machine).

A server that copies a title uses the other servers' idle slots, and asks drained servers too after two failures. `copied_titles` is empty by default, because a catalogue can exceed a disk.
A copy that would leave less than 256 MiB free is discarded, and tried again later. An interrupted copy is deleted once the title has arrived in another way, or after 5 minutes if the server no longer copies it. In a shared directory, another server takes over a copy that has made no progress for 2 minutes.
An encrypted backup of `.tls-seed-ID` in the content directory restores it if the state directory is replaced.
