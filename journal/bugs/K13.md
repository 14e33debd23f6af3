# K13: a death after a fencing stops the group

Status: open

**Found** by a model reading the journal. C is cut off and fenced, so the voters are A and B. If A dies before C votes again, B and C run but have no leader.

**Why it stays.** B holds every committed entry, so letting it replace A by C on its own looks safe, and is safe without disk faults. But A would not know of that change.
Let B and C commit entries, B restart from a disk copy of the time before, and A return while C is cut off. Both logs name {A, B}, the survey is complete, and they elect a leader without those entries.
That is a loss after one old disk. A regular change is safe because a second member of the old configuration has logged it.

Making the survey ask fenced replicas too would close that, but a restart beside a dead tracker would then wait for it, which is what fencing is for. Without fencing, [K12](K12.md) would last for the whole outage instead of 15 s.

**Second review: the argument holds,** for any rule and not only this one. In its last step, A and B see what they see when B restarts beside a dead, fenced C, where they must proceed without an operator.
A timeout only moves the outage: if B may replace A after T, then A must wait for C whenever it has not heard from B for T. The bug costs availability only.

**Test.** `RecoveryTest.fencedReplicaReturnsAsAnotherDies` is the expected failure.
