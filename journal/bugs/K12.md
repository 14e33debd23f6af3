# K12: a restart beside a dead voter stops the group

Status: open

**Found** by a model reading the journal. If B restarts while A is dead and not yet fenced, their groups have no leader until A returns or an operator recovers them.

**Why it stays.** Take two runs. In the first, B crashes and restarts with its current disk. In the second, C is cut off, A and B commit an entry, and B restarts from a copy taken before it.
B and C have the same disks and messages in both. If they elect a leader in the first run, they do in the second, and an acknowledged entry is lost after one old disk. So for a crash, no rule keeps that guarantee and proceeds.

| Option | Why it fails |
|---|---|
| Survey a majority, or stop waiting after a timeout | It proceeds in the second run |
| A marker of a clean stop on the disk | An old copy has it too |
| Trust C if it was the leader | C cannot know what A and B did after its last contact with B |

**What the argument leaves.** It does not cover a stop with SIGTERM. B could leave its final term and log position in C's memory, valid until B's next survey; any later run of B would have had to ask C first.
That would cover rolling restarts, but not crashes. It changes the rule on which durability rests, and was neither built nor modelled.

**Test.** `RecoveryTest.intactReplicaRestartsBesideDeadVoter` is the expected failure.
