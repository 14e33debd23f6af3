# K13: a death after a fencing stops the group

Status: open

**Found** by a model reading the journal. C is cut off and fenced, so the voters are A and B. If A dies before C votes again, B and C run but have no leader.

**Why it stays.** B holds every committed entry, so letting it replace A by C on its own looks safe, and is safe without disk faults. But A would not know of that change.
Let B and C commit entries, B restart from a disk copy of the time before, and A return while C is cut off. Both logs name {A, B}, the survey is complete, and they elect a leader without those entries.
That is a loss after one old disk. A regular change is safe because a second member of the old configuration has logged it.

Making the survey ask fenced replicas too would close that, but a restart beside a dead tracker would then wait for it, which is what fencing is for. Without fencing, [K12](K12.md) would last for the whole outage instead of 15 s.

**Test.** `RecoveryTest.fencedReplicaReturnsAsAnotherDies` is the expected failure.
