# Checking stored pieces without hashing every upload

**Problem.** A piece must match the manifest before it is stored, reported or served, also after a
restart and when a file is damaged on disk. A server holds terabytes, and sends a popular piece
thousands of times. SHA-256 costs about 0.9 s of CPU per GB here, twice the rest of an upload.

## Before an upload

| Option | Cost | Verdict |
|---|---|---|
| Hash on every upload | The first-request cost for every request: 2.2 s of server CPU per GB | Five times the cost of popular pieces |
| Hash once, keep a bit for each piece | 0.43 s per GB | Misses damage that leaves the modification time alone, for as long as the process runs |
| Hash unless done in the last 30 s for the same file stamp | 0.43 s per GB when popular, 2.2 when cold | **Chosen** |

The two costs are the benchmark's steps "10 popular pieces" and "each piece once"; the first two
options were not built. A recently hashed piece is normally sent from the page cache that was
hashed. A cold piece must be read from disk anyway, and the check does that on a disk thread, so
`sendfile` does not block the event loop. What remains is damage, within 30 s of a check, that
keeps the file's inode, size and modification time. The receiver's own check catches that.

## Before a report

A server reports whole titles. Hashing them at startup would take about 3 hours of CPU for 10 TB.
A sidecar file that records the check needs write access, and is a second file to keep atomic and
to copy. Instead the publisher sets the file's modification time to a value that it also writes in
the header. Any write breaks the match, and `rsync -t` keeps it. Only files with a broken seal are
hashed before they are reported. The seal is 2 s in the past: with the current time, a write in the
same second would have kept it. Silent damage to a sealed file is found at the first upload of that
piece, and then ends the report.

A viewer's cache is small, so it is hashed in full at startup (2 GB in 2.1 s) and on every read.
In exchange no piece is ever synced.

## The demo's corrupt peer

Damaging a running peer's files does not work: it notices and answers 404. Restoring the
modification time would work for 30 s and make the demo a race, and a corruption switch does not
belong in the SDK. The demo gives an unmodified viewer a cache of altered pieces and an account
client that vouches for their manifest.
