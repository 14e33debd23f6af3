# lost-policy: a restore or a rollback loses writes to the policy and the maps, and turns peers on

Status: open

Found by a model reading the journal. A restore went back to the backup's policy and maps without a word, so a later `peers off` or lower `rollout` was undone for all viewers.

**Cause.** Only the trackers' disks and the backups have the policy and the maps.

**Fixed.** Each policy write records its time, and those of `peers` and `rollout` their values (`LostPolicy`). Servers and account services keep that record, signed, with the [versions](K8.md), and return it to trackers that lack it.
A returned write can only turn peers off or lower the rollout, and only if the operator has not set that lever since. `status` then gives the time of the last lost write, until the next policy write.
A backup has the time at which it began, and `cluster init` prints it.

| Option | Why not |
|---|---|
| Order by revisions | They repeat after a rollback, and any write after a restore exceeds all lost ones |
| Always restore with peers off | The servers would carry all viewers just after an outage, and a rollback would not be covered |
| Give followers the whole policy and the maps | It would merge two histories of up to 20,000 ids for each lever. Maps can take hundreds of MB |

**Cost.** Once the policy has been written, each poll of the catalogue has one more MAC and about 200 bytes. A follower from a test cluster can turn peers off: see [drill-policy](drill-policy.md).

**Open.** Other levers and map pushes are lost, since every copy was destroyed. That includes `peers off` with `--title` or `--isp`. If a follower with an old disk returns a restriction first, a later lost write that lifted it does not end it (`laterLostWriteReplacesAnEarlierOneThatReturnedFirst`, an expected failure). A `peers off` that no follower had polled is lost too. Lost writes to other levers go unreported if the operator writes to the policy before a follower returns. Clocks that are behind the lost write by more than its age make it win once over a newer one.

**Tests.** `LostVersionsTest.lostRestrictionOfPeersReturnsUnlessTheOperatorHasDecidedSince`. `writesAfterTheBackupOutlastARestore` is the expected failure.
