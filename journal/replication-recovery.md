# Restarting a replica whose disk cannot be trusted

## Problem
Raft assumes that a disk keeps what was synced. An emptied disk, a restored copy or a reverted virtual machine breaks that, and
nothing on an old copy shows that it is old. The smallest loss: 100 entries are committed on A and B only, B's disk is replaced, and
B and C start. B votes for C, and the 100 entries are gone. JRaft, Ratis and MicroRaft all lost them in the library evaluation.

## Options
| Option | Outcome |
|---|---|
| Start an empty replica with an empty peer list | Covers the empty disk only, and needs a flag that says "this is not the first start" |
| Trust the disk after a clean shutdown | A backup is usually taken after a clean shutdown, so the marker is in the old copy too |
| A new node id for each start, and a change of members | Safe, but needs a leader: after power loss on all three, nothing recovers |
| Two procedures: catch up from a leader, or else agree on the best log | The starting design. The second procedure is an election of our own, and the switch between them is a race |
| **One bound from a survey of all members** | Chosen |

## The rule
After every start, the replica asks each member for its term, last log id and members. Until all have answered, it refuses every
Raft request. The highest term `T` and the best last log id `L` then bound what it may have forgotten:

- Any term in which it voted or followed is also on the disk of that candidate or leader, so it is at most `T`. The replica raises
  its term to `T`, which deposes a paused old leader, and never votes in a term up to `T`.
- Any entry that it helped to commit is in another member's log, so that entry's id is at most `L`. By Raft's leader completeness,
  every log that ends at or after `L` holds the entry. The replica votes only for such a log, and is a candidate only once its own is one.

Both procedures fall out of this. With a leader, `L` is the leader's log, and the replica is recovered when it has caught up. With none,
the holder of the best log is recovered at once and the others can vote for nobody worse. At first start all logs are empty, so a
group is created when every founder reports an empty log and the same founders. No bootstrap flag exists to be left on by mistake.
The rule is a filter on JRaft's requests (`RecoveryGate`); JRaft still runs every election.

While it catches up, the replica's acknowledgements do reach the leader. That is sound: the leader's term is at least `T`, and an
acknowledgement of index `i` means that the whole log up to `i` is on this disk now.

## Wrong guesses
- **The commit index as the bound.** A leader keeps the acknowledgement of the lost disk, and may commit that entry later, when its own
  sync ends. So the bound is the leader's last index, entries still in memory included.
- **A fixed bound.** If the holder of `L` crashes before syncing it, nobody reaches `L` again. Each complete survey is valid by itself, so
  the survey repeats and the lowest bound counts. The latest would not do either: under load, a follower never reaches it.
- **Asking the members that the disk names.** An old copy names old members. The members come from the best log among the answers, and any
  node that makes contact is asked too.
- **All members, always.** A node that replaces a dead one would wait for the dead one. A node outside the best log's members needs only a
  majority of them, which intersects any quorum that could have added it before. The leader alone is not enough: it may be deposed.
- **The best log of anyone.** A leader that removes itself can hold the best log and be unable to stand. Only members' logs count.
- **Wiping whatever fails to load.** A state machine that refuses a snapshot would wipe all three replicas, and the group would be created
  again, empty. Only a checksum failure moves data aside, and it leaves a marker that forbids creating the group.

## Evidence
With the gate forced open, the four `RecoveryTest.replacedDisk...` cases elect a leader that holds 100 of 200 acknowledged entries, and
6 of 8 `RandomFaultTest` seeds fail. With the gate, 60 of 60 seeds pass (240 replaced disks). That comparison also exposed a test that could not fail:
the full-restart case had left a partition in place, so nobody would have been elected anyway.

## Cost and limits
- With one member dead, restarting a second stops the group until the dead one returns or an operator forces recovery. No rule can do
  better: the restarted replica cannot know what it promised to the dead one. So the dead one is now [fenced](fencing.md) first, and a restart without a reboot [proves its disk current](bugs/K12.md).
- One disk may be lost at a time, counted until its replica has recovered. With two lost, the group continues from the best remaining log.
- A group of one has nobody to ask. If it could grow, its founder would create it again from an empty disk, so a group created with one
  member cannot change members. For the same reason, never restore a copy taken while a forced recovery had left a single member.
- `model/fencing.pml` checks the rule for three nodes. One case is known to be outside the argument: a disk is lost during a change of members,
  just after voting for a candidate that only the other half of that change names, and the survey misses that candidate's term. [K2](bugs/K2.md) closed it.
