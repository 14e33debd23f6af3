# Checking admin writes under faults

Over 1,600 tests passed while late and repeated admin writes destroyed titles. None of them let a request outlive its client.

`AdminWriteFaultTest` runs 13 clients against three real trackers and a server. Each client owns its subjects, so its model is small: the set of values that an acknowledged history allows, with every failed write pending until a later write to its subject is acknowledged. Every confirmed read is checked, then the final state on each tracker, then the title files.

| Fault | How |
|---|---|
| Lost response, late request | A proxy before each tracker drops 1 in 8 responses, and delivers 1 in 8 writes 2 s after closing the connection |
| Pause | SIGSTOP for 5 s, of the control leader and of a follower. The proxy and the HTTP clients give up after 1.5 s, so requests wait in the paused tracker's socket |
| Partition | nftables drops one tracker's replication connections for 5 s |
| Restart | SIGKILL of the leader; a follower returns with an empty disk after the others have compacted their logs |

**Options that lost.** A general linearizability checker over shared subjects needs a search, and its failures are hard to read. Real pauses longer than the command's 30 s timeout would make the test last ten minutes; the proxy's timeout has the same effect on the tracker. Commands run in the clients' process, since a JVM for each would allow a tenth of the writes.

**Results.** At ec8b68cd it fails within four writes: a late `publish --replace` brings back older content. With the first write guards it passed except for a late restore, which undid a later price. A run has about 700 acknowledged and 80 failed writes, and takes 100 s. It ends with an `init` whose first request is delayed.

**Lost histories.** `node remove`, `node recover` and the loss of all disks end the cluster that those clients use, so `LostHistoryTest` has them, with a simpler ledger: each name's expected content and state, and every content that must still be in a file.

| Case | Required |
|---|---|
| A removal, then a forced recovery, under two writers | Every acknowledged write is present |
| All disks rolled back; emptied and restored; emptied. The followers are paused while both sides write to one name | Each write is present or reported. After an import all are present, and that name keeps the lost withdrawal |
| A drill's server, with production's keys, returns to production | Production is unchanged, and the drill's four writes are reported |

The drill's case fails if followers do not report. Two kinds of write are outside the check, because nobody has them: those that no follower had polled yet, and policy and map writes since the backup.

`SecondReleaseDataTest` opens a data set that ec8b68cd wrote. Its shard logs were searched for record kinds 0 and 3 to 6 when it was made; the test reads sources and leases back.
