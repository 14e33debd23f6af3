# What a tracker may do with a stored layout

## The problem

A tracker starts from its stored copy of the layout, so that it works without a quorum. That copy can be of any age, and five bugs treated it as current:
[removed-tracker-locates](bugs/removed-tracker-locates.md), [recovery-on-removed-tracker](bugs/recovery-on-removed-tracker.md), [stale-member-list](bugs/stale-member-list.md), [replaced-host-supersedes](bugs/replaced-host-supersedes.md) and [missed-growth](bugs/missed-growth.md).

## Options

| Option | Result |
|---|---|
| Do nothing until a control leader confirms the copy | No leader exists until replicas have started from stored copies, and `node recover` runs without one |
| Start no replica until some member answers | A sole survivor needs running replicas for its recovery |
| Give member lists a revision | Revisions repeat after a rollback, and a restore from an old backup may lower them |
| **An unconfirmed copy may add, but not take away** | Chosen |

So an unconfirmed copy starts replicas, and adds URLs to a follower's list. It supersedes no replica, replaces no address, removes no URL and refuses no higher shard count.
For the first two, a member's recent answer serves as the confirmation, since no leader may exist.

## Telling a tracker that its copy is old

A tracker asks only the nodes in its copy and its seeds, which may all be gone. Members therefore call removed trackers too: the control leader, or every member while it follows none.
That costs one connection attempt a second to each removed tracker's last address, and a line in the log each minute.

**A trap.** Gating all announcements on the ownership of the node id would have silenced a sole survivor, whose other members never answer. It is the one that must tell a removed tracker or an emptied seed.
Such a process sends `node.introduce`, which only a tracker without an address for it accepts.
