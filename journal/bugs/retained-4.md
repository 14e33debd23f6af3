# retained-4: a restore misorders an old tracker's write that no history has

Status: open

Found by the model of [retained-1](retained-1.md), and by reading. It was not run on real processes. The backup is from before the end of an upgrade from ec8b68cd, and one of these follows:

- A new tracker withdraws or deletes a name, an old one later publishes under it, and only followers of ec8b68cd see that. After a restore, the title is withdrawn, or has lost its name. With only such followers, the model got the same 293 sequences wrong in 20,000 draws, before and after retained-1's fix.
- Old trackers undo the backup's withdrawal, replace the title and expire it, and a new one then publishes under the name. After a restore, that title is withdrawn.

**Cause.** An old tracker gives a new title version 0, and an old follower drops the history with its estimated time. In the second case, the expiry overwrites the only record of the undo.

**Left to try.** A returned title of version 0 whose id is beyond the backup's could count as later than the backup's decisions, as it does after a forced recovery. That is wrong if an earlier restore had lost it. There was no time to build and test this.

**What to do.** Back up after an upgrade, or repeat the publication or the undo.

**Tests.** In `MixedReleaseRestoreTest`, `earlierFollowerReturnsAnUntimedPublicationAfterATimedDeletion` and `undoOutlastsAnUntimedReplacementAndExpiry` are expected failures.
