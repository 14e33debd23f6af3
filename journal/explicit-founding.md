# Founding a cluster explicitly

## The problem

Empty seeds founded a cluster by themselves, so an emptied disk looked like a first start ([control-1](bugs/control-1.md)). The answer had been to merge the two histories afterwards, by wall clocks.
Each round of testing found new losses in that merge (twin-5, fork-2 to fork-5, merge-1 and merge-2), and four cases had no fix at all. `restore` was a second merge, of a backup into a running cluster.
KRaft, CockroachDB and TigerBeetle make creation a command, and an etcd restore starts a new cluster. `sowatch cluster init [--from BACKUP]` now does both.

## How a founding commits

| Option | Result |
|---|---|
| Form an empty cluster, load the backup in transactions, and gate writes on a flag | Not built. Every reader, follower and shard must honour the flag. An interrupted load needs rules for resuming, and for a different backup |
| Write a table to each seed's disk offline, as KRaft's `format` does | Not built. The operator must reach every machine, and give each the same input |
| **Build the first table on one seed, and store it as that tracker's copy** | One atomic rename commits everything, so there is no intermediate state |

The third needs almost no new recovery code. Empty trackers already fetch any member's copy, and a control leader with an empty log already takes over the most recent copy before it accepts a write.
Maps are too large for the table, but they already had two phases: the snapshot is staged on a majority, and the table's head names it.
The backup's entries are copied unchanged, so followers find their history in it, and the catalogue's migration runs as after an upgrade.

**At most one table.** Each seed has a random nonce. The request's base is a digest of all nonces, so a request from before any restart fails, and emptying a disk takes a restart.
The founding replaces each nonce by its own id, and commits under the lock of its own tracker's nonce. A later founding therefore either sees the table or cancels the earlier one.
This holds only if both have the same seeds, so seeds with different lists are refused.

A seed can still join a leftover tracker between its reservation and its first fetch. Pinning the founding id at the reservation would prevent that, but an abandoned founding would then keep the seed from ever joining.
Without the pin, a control group that needs this seed never forms, and nothing is acknowledged. The pin [now exists](bugs/reserved-seed.md), with a timeout.

**Repetition.** CockroachDB fails a second `init`, so a script cannot tell its own interrupted attempt from an existing cluster. Always succeeding would invite `init` into playbooks.
A repetition succeeds only with the same backup and before the first admin write, which is exactly when the state is the requested one.

**A trap.** A first leader that misses one member's report starts a new epoch, which would skip 60,000 title ids on a busy machine. An empty group now waits for all members instead. I first did so only for a first table; a tester then showed emptied founders continuing from a stale copy while the member with the current one was down. `node recover` ends the wait.

**Measured.** `restore/interrupted_init_is_safe_to_repeat.py` kills the command and all trackers at eight stages, with 5,000 titles and a map. No read showed a part, and each repetition gave the whole.
`SeedsTest` has the interleavings; all three fail without the nonces.

## Leftover trackers

Connections between foundings are refused, as before. The question was who may still write.

| Option | Why not |
|---|---|
| The newer founding | Only clocks say which that is, and the `init` may have been the mistake |
| Both | The operator will drop one, with its acknowledged writes. That is twin-5 |
| **Neither, while they are in contact** | One leftover process blocks admin writes, withdrawals included, until it is stopped. `status` and an alert name it |

Both ends of a refused connection now record it, and the control leader publishes what any member reports. Only admin writes stop; replicas still move, and trackers with a leader stay ready.
The first two releases stored no founding id, and an empty id matches any. Their data now presents the id `unknown`, which matches only ids that an upgrade assigned.

## Copies that are ahead of a rolled-back group

This case needs no second founding. The control group's disks are rolled back while a fourth tracker is down. The group reuses revisions that the fourth has, and copies were compared by revision alone.
[Positions](write-headers.md) show that neither table includes the other. The tracker then saves its copy as a backup in `diverged-ID`, and starts an epoch, so that it takes the table whole and all versions rise.
Replacing the copy without an epoch would have lowered its revision, which the catalogue's index and the routing version cannot follow.
A tracker with a current head also no longer fetches later maps from its peers, because they may be from the lost history.

**Setting the copy aside was not enough.** A tester rolled back two voters to disks on which the third was fenced. Both histories then had entries under the same terms and indexes, so Raft took the third's log for a match. When it later led, the lost history came back.
Such a tracker now deletes all its replicas and rebuilds them. At a start it also compares its copy with a leader's before it starts any, or its higher term would win the next election.
Refusing the connection, as between foundings, would cover a tracker that was only cut off too. I did not build it, because a false alarm would split a healthy cluster for good. If such a tracker wins, the others save their history instead, and that is reported.
A shard whose log has forked while the control table has not changed goes unnoticed.

One limit remains, from reading: trackers without a leader still fetch maps from each other. A second, a fork that is more than 16 terms old, is [fixed](bugs/old-fork.md).

## Backups

Retention by age deletes every good backup after a clock jump or a long outage, and retention by count lets an empty cluster's backups displace the lost one's. So it counts files, for each founding apart.
The alert uses a time that the command confirms after its `fsync`. A time that the tracker records while sending would have counted a backup that a full disk lost.

## Cost

After a loss of all disks, viewers get no lists until an operator acts. `restore` into a running cluster is gone. Policy and map writes since the last backup are lost without a report, since no follower has them.
