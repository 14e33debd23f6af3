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
