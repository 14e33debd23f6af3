# K12: a reboot beside a dead voter stops the group

Status: open

**Found** by a model reading the journal. If B's machine reboots while A is dead and not yet fenced, their groups have no leader until A returns or an operator recovers them.

**Why it stays after a reboot.** Take two runs. In the first, B crashes and restarts with its current disk. In the second, C is cut off, A and B commit an entry, and B restarts from a copy taken before it.
B and C have the same disks and messages in both. If they elect a leader in the first run, they do in the second, and an acknowledged entry is lost after one old disk. So no rule that sees only the data directory and the running members keeps that guarantee and proceeds.

| Option | Why it fails |
|---|---|
| Survey a majority, or stop waiting after a timeout | It proceeds in the second run |
| A marker of a clean stop on the disk | An old copy has it too |
| Trust C if it was the leader | C cannot know what A and B did after its last contact with B |

Two reviews by models confirmed that for a power loss or a reboot. They also found three cases that it does not cover: SIGTERM while A is dead, SIGTERM before A dies, and a crash of the process alone.

## The fix of those three
B keeps a `Watermark` in `/dev/shm`: its highest stored term and log id, and the incarnations that it knows. Each is written before another node can learn of it. No copy of a disk includes that file, and a reboot deletes it.
If the disk reaches the watermark, the restart is no more than a pause, and a majority's answers suffice. They are needed to show that no other process has run as B meanwhile. In any other case B waits for all voters, as before.

| Option | Verdict |
|---|---|
| B fences A before it exits | Covers one case, and each stop of a whole cluster would pass through two voters and risk [K13](K13.md) |
| B leaves its position in the memory of A and C | Unsafe. B restarts with A's copy while C is cut off, and commits. It returns with the disk of its clean stop, and C's copy vouches for it. With one holder it is safe, but that holder may be the one that dies |
| **Local shared memory** | Chosen. One mechanism for all three, and no change of a protocol or of the data directory |

**Cost.** A seek and a write on a tmpfs for each stored batch of a group (1 to 4 µs on busy cores), and a page of memory for each replica. A new container usually has a new `/dev/shm`, and so counts as a reboot.
A virtual machine that is rolled back with its memory restores the watermark too. Its peers then know of the later incarnation, if there was one; without one, the resumed process had already forgotten its acknowledgements.
Restarting that process before it rejoins used to make it safe, and now a reboot is needed. The same holds if a backup of files restores `/dev/shm`.

**Tests.** `model/fencing.pml` holds with 5 entries and one restart (3.2M states), and with 4 and two (8.2M), and fails with `NO_WATERMARK`. `RestartTest`, `RandomFaultTest.restartBesideDeadVoterLosesNoAcknowledgedEntry` and `AutomaticRecoveryTest.trackerRestartsAsAnotherDies` check the code, and `restore/restart_beside_dead_tracker` the programs.
`RecoveryTest.intactReplicaRebootsBesideDeadVoter` is the expected failure.
