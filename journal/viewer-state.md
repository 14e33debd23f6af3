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

## Files and damage

| File | Content |
|---|---|
| `format` | `sowatch-viewer-state/1`. Another version is refused, and so is a directory of other files |
| `lock` | Held by the running viewer |
| `credential` | The latest credential, mode 0600. It proves the peer id at the next start |
| `map-version`, `map-version-copy` | The highest map version served, synced before a list of that version is used. The copy has a CRC-32 |
| `offered-until` | Until when the viewer may have offered slots, on the machine's monotonic clock. Without it, a restart waits 47 s |
| `cache/ID/manifest`, `cache/ID/N` | Pieces. They are not synced; `start` hashes them all, and deletes only those that do not match. A manifest goes with its title's last piece |
| `cache/retention` | Their values. Without it, trackers send them again |

| Damage | Result |
|---|---|
| A file or the directory is deleted or garbled | It is written again, or its pieces are refetched |
| A start finds the credential, or both map versions, damaged | A new peer id, which accepts any map version, with the same cache |
| A start cannot read the credential, or both map versions | A temporary peer id. The files stay for the next start |
| Pieces cannot be written, or the disk has room for fewer than four | They play from 32 MB of memory, and are not shared |
| The cache cannot keep two pieces for each reader | Prefetched pieces also stay in that memory |
| The map version cannot be written | The stored credential is deleted. If that fails too, pieces come directly from servers |

If the account service does not recognize the credential, the viewer is a new one, perhaps of
another cluster: it empties the cache and resets the map version. A running viewer plays on under the
new peer id, evicts all but the open title, accepts any map version, and offers no slots for 47 s. It resets its stored state at its next start.

- **A restarted viewer** keeps its peer id and cache, and offers slots once its earlier leases must have expired: after 47 s, or on Linux at once if it has been offline for 67 s.
The cache never evicts a piece ahead of a reader, and shrinks to leave its disk room for two pieces.
