# K12: a restart beside a dead voter stops the group

Status: open

**Found** by a model reading the journal. If B restarts while A is dead and not yet fenced, their groups have no leader until A returns or an operator recovers them.

**Why it stays.** Take two runs. In the first, B crashes and restarts with its current disk. In the second, C is cut off, A and B commit an entry, and B restarts from a copy taken before it.
B and C have the same disks and messages in both. If they elect a leader in the first run, they do in the second, and an acknowledged entry is lost after one old disk. So no rule that sees only the data directory and the running members keeps that guarantee and proceeds.

| Option | Why it fails |
|---|---|
| Survey a majority, or stop waiting after a timeout | It proceeds in the second run |
| A marker of a clean stop on the disk | An old copy has it too |
| Trust C if it was the leader | C cannot know what A and B did after its last contact with B |

**What the argument leaves.** I first wrote that it covers every crash. A model testing membership checked it: it holds after a power loss or a reboot, but these cases could be helped. None was built or modelled.

| Case | Option | Cost |
|---|---|---|
| SIGTERM while A is dead | B fences A before it exits | Each stop of a whole cluster would pass through two voters, and so risk [K13](K13.md) |
| SIGTERM, and A dies afterwards | B leaves its final term and log position in C's memory, valid until B's next survey | It changes the rule on which durability rests |
| A crash of the process alone | B keeps both in memory that outlasts the process, but not a reboot | The same, and a snapshot of a virtual machine would restore that memory too |

**Second review: the argument holds** for a power loss or reboot. The second run has one old disk and no other disk fault, so durability is promised in it. Clients that hold acknowledgements cannot decide either, since they may have left.
The three cases above are omissions, not impossibilities. The bug costs availability only.

**Test.** `RecoveryTest.intactReplicaRestartsBesideDeadVoter` is the expected failure.
