# The control plane

## Problem

Membership, shard placement, title splits, the catalogue, the operator's policy and the committed map version must be agreed on, and must reach
every tracker. The control group has three replicas while a cluster may have thirty trackers, and all must keep serving, and even restart, while that
group is down. A hot title must be split within 5 s.

## Decisions

Only the chosen options were built, so the comparisons here are arguments, and the figures are of the result.

**A key-value table with compare-and-set, not typed commands.** Typed commands (RegisterTitle, MoveReplica) would each be a log format that every
later version must replay identically. With a table the state machine is 40 lines, any tracker computes a change from its own copy, and the map
service uses the same mechanism. The price is that a lost response reruns the change, so each must recognize its own effect. Registration does, by name.

**Copies that pull by revision, not Raft learners.** A learner needs a membership change for each tracker, and a restarted replica applies its log only
once a leader says what is committed, so it would have no layout while the group is down. Instead each entry carries the revision that wrote it, and every
tracker, voter or not, long-polls for later entries and stores the result in one file. A copy holds only committed writes, so any tracker can serve it to
any other. Tombstones are never purged, which keeps paging stateless; users of the table must keep to a bounded set of keys.

**The leader polls, and nodes send no heartbeats.** One request, `node.report`, feeds the split planner, the balancer and `sowatch status`. Status
therefore needs no quorum, which matters because that is when it is read. A paused node delays each poll by its 1 s timeout.

**Shards start only from a committed layout.** Deriving the first layout from the configuration file would save one election (0.5 s in the logs). But a
founder with an empty disk would then start the shards that it had on the first day, and founders with different `shard_count` values would disagree silently.

**Two phases for a replica move.** The layout first names the new members and keeps the old one as leaving. Only after the group confirms the change does
the old one delete its data. A tracker stores its copy before it starts a replica; otherwise a power loss could leave a voter that does not know it is one,
in a group that waits for all of its members.

**Leaders are balanced along chains.** Moving a leadership only between two replicas of one shard stops at counts like 3, 2, 1 when the ends share no
shard. A breadth-first search finds the chain. A property test (3 to 8 founders, 1 to 24 shards, up to 5 added, one removed) checks that replicas and
leaders end within one of each other. Counts stand in for load, which the split planner evens out. A node gets no leadership while its map is older
than the leader's: a new tracker has its replicas before it has a full-size map, and would refuse every list in between.

**A forced recovery takes back what it lost.** The survivor of the control group may be behind a copy on some other tracker. Reusing a title id would
make servers deliver the wrong title, so every new leader compares its revision with the copies before it accepts writes, and imports the difference.
The recovery also starts a new epoch (the high bits of the revision), so a copy that was unreachable and ahead is replaced instead of merged. The same
import is the restore from a backup.

## Figures

Real processes on loopback, on a 32-core machine shared with other work (load average 40 to 80); one run each.

| | |
|---|---|
| From launch to 3 trackers ready and balanced, 6 shards, C1 only | 5.5 s |
| From launch of a fourth tracker to balanced, idle | 4.3 s |
| Restart of one tracker under load, from SIGTERM to all replicas voting (six restarts in two runs) | 6.3 to 11.9 s |
| Removal of one of four trackers under load (two runs) | 12.5 and 16.9 s |

The load came from `lab run --mode cluster --scale 0.01 --trackers ...` (real trackers, modelled transfers), while a script restarted all three trackers,
added a fourth and removed the first. With 19,860 viewers on `steady` for 90 s, 0 of 448,131 pieces were late, 0.018% of list requests were refused and the
checker found no violation. List p99 was 559 ms, far above the 50 ms of the steady-state target; the share of the shared machine in that was not separated.
An earlier run, with 10,000 more viewers joining one title and only two generator threads, ended without a report because the generator fell 30 s behind.
In that run the title was split in the same 100 ms in which the status first showed its crowd; the delay from the first join was not measured.

## What went wrong

- `PUT /v1/policy/server-price` with the body `{}` set the price to 0: Jackson gives a missing `double` its default. A test of malformed bodies found it.
- The first restore procedure was "start the founders with empty disks". It cannot work once a group has moved off its founders, since they
  no longer run it. `node recover` now forces every leaderless group, also from empty replicas, and a test restores a cluster that has replaced two founders.
- The TLS identity between trackers is derived from the key ring, and was first derived once at the start. A tracker restarted after a rotation would
  have been refused by all the others. The identity now follows the key file, and the rolling restart in the test comes after a rotation.
- Jackson 3 returns socket addresses unresolved, even numeric ones, so no configuration could be read at first.
- At the start of a lab run, when all viewers join at once, the planner's 60 s prediction split a title of 2,000 viewers in four. It is safe, and merges later.

## Smaller choices

- **The JDK's HTTP server** streams both ways on virtual threads and adds no dependency. It has no idle timeout during a request, which Jetty has;
  connections are capped at 4,096, and the map routes watch their own streams.
- **A shell watchdog for launched processes.** A child that watches its own standard input cannot react while paused by SIGSTOP, which the fault tests do.
  `PR_SET_PDEATHSIG` is Linux-only and follows the parent's thread. One `sh` for each child reads a pipe from the parent, and kills the child at its end.
- **Ports for launched processes** come from below the ephemeral range, in blocks, so that no outgoing connection can take one during a restart.
