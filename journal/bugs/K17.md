# K17: a stalled log read quarantines a leader, and a damaged `identity` stops a start

Status: fixed

**Found** by a model reading the journal. Neither was reproduced on processes.

**The read.** JRaft checks an index under its lock and reads the entry outside it. A compacted segment stayed open for 5 s, so a longer stall between the two looked like corruption.
Only replicators read such entries, and only under their own locks. So a segment now also stays open while any replicator is locked, which makes the rule independent of time.
Its space is freed at a later append. `SegmentLogTest.compactedEntryStaysReadableForStalledReader` fails without the condition; it does not stall a real replicator.

**The identity.** The file had no checksum, so damage looked like another node's directory. A start now also writes `identity.copy`, and repairs `identity` if the copy equals the configuration.
A checksum in the file was rejected, because earlier releases compare it verbatim. `DataDirectoryTest.damagedIdentityIsRepaired` fails without the repair. Damage before the first start of this release is still refused.
