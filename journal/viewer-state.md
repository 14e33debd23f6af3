# A state directory that changes under the viewer

## Problem
A piece was accepted only once stored, so a full disk ended playback for good, and so did a deleted directory. A garbled `credential`, `format` or `map-version` stopped every start.
A truncated `map-version` was worse: "1234" read as 12, which breaks the promise on maps in silence.

## The cache
| Option | Verdict |
|---|---|
| Evict after a failed write | Alone, it keeps the user's disk at zero free bytes, and never grows back. Kept for quotas, which the free space does not show |
| **Capacity from the free space after each write** | One `statvfs` a piece; shrinks before the disk is full and grows when space returns |
| Serve unstored pieces from memory to peers too | Not built. Uploads are file regions, and a device in this state is a poor source. They are held in 32 MB and not reported |

A 60 MB title plays whole from a tmpfs of 64 KB, 1 MB or 5 MB, from a directory that is read-only from the start or from mid-play, and after `rm -rf`.

## The map version
The promise is about one peer id. So the invariant is that a stored credential always comes with that id's highest version:
- A second copy with a checksum survives damage to either file. The old file stays, so the format keeps version 1.
- If both are lost, or the directory is unwritable at the start, the viewer takes a new id. That costs nothing: the cache is kept.
- If a write fails later, deleting the credential works on a full disk. If that fails too, the list is not used and servers are asked directly. Using it with the version only in memory would
  be cheaper, and wrong once the disk is writable again at the next start.

The first version threw from the reply handler, as before. That also dropped the acknowledgement, so the viewer treated the tracker as silent. The list now becomes a local deferral.
