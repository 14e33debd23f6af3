# restore-1: a forced recovery loses an acknowledged write, or fails permanently

Status: fixed

**Found** by a model testing backup and restore. A partitioned control leader appended a write that could not commit, while the other two acknowledged `block-peer` and were then lost.
After `node recover`, the block was gone from all three running trackers, although two had held it. If the revision was a layout's, every recovery failed with "concurrent writes conflict".

**Cause.** The forced leader committed its uncommitted entries, under revisions that the lost majority had used for other writes. Copies were compared by revision alone, so the two tables looked equal.

**Fix.** Each control leader commits its term before it accepts writes (`TermOpening`). Before the group is forced, each survivor stores the most recent copy (`ControlRecovery`), so it does not matter
which tracker stops meanwhile. The new leader adopts the better table by epoch, term and revision, whole, and starts the epoch before it opens. The recovery is planned from the most recent layout.

**Wrong guesses.**
- Starting an epoch at every adoption skipped title ids after the mere loss of `replication/`, which `StoredDataTest` caught. An empty group now continues a copy's revisions if every member has answered.
- `node recover` without ids on a healthy cluster looked like a request to refuse or ignore. It is the first release's way to finish a restore from copied files, and must start an epoch; `TitleLifecycleTest` caught that.

**Cost.** One write for each control election.

**Tests.** `TermOpeningTest` fails if the term is not compared. `MembershipFaultTest.recoveryKeepsAcknowledgedWriteThatOnlyCopyHas` has the first case on processes. Both reproductions pass in 3 of 3 runs. The first had to read the copies with `allow_stale`, since a plain read now needs a quorum:
the running trackers cannot tell lost voters from a partition, and a stale policy says that a blocked peer is absent. `system-tests/restore/recovery_drops_write_on_running_trackers.py` is that reproduction, with its real partition. It passes, and fails on ec8b68cd (one run each).
It takes a minute, so CI only lints it.

**Why the unchanged reproduction cannot pass.** Its only failing step is a plain `GET /v1/policy` on the three survivors, after both other voters are destroyed and before `node recover`. It uses the result only for a count that it prints.
Suppose that the two voters had been cut off from the survivors, acknowledged `unblock-peer`, and then crashed with intact disks. The survivors would have the same copies, and see the same refused connections. A 200 would then be the wrong answer of [control-7](control-7.md).
The survivors are a majority of the members, so they could answer if every write needed such a majority. But then two of five trackers could not write after the loss of a zone, as the reproduction of control-1 requires.
A 200 with a header that marks it as stale would let the script pass, and would mislead every client that ignores the header.
