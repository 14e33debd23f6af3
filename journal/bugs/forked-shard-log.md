# forked-shard-log: replicas of two histories serve one shard

Status: fixed

Found by reading the fix of [forked-log](forked-log.md), which compares only the control table.

**Trigger.** The disks of both voters of a group are rolled back to a time when the third replica was fenced. That one had returned and followed them since. The voters restart, and reuse its terms and indexes for other entries.

**Effect.** Raft compares only terms and indexes, so the leader added the third replica with the entries of the lost history. When it led, the entries since the rollback were gone, and the three replicas never agreed again.

**Fix.** Before a leader adds a replica, and when it starts its term, `ForkDetector` compares the terms and checksums of the last 64 entries that both have. A replica is of another history if it has

- other data at one index and term,
- applied an entry that the leader has in another term, or not at all, or
- an entry of a later term than the leader's.

Raft allows the last two if the leader is deposed, so the leader first confirms its term with a majority. The replica then sets its files aside as `groups/ID.corrupt`, and is rebuilt.

| Option | Verdict |
|---|---|
| Rebuild every replica that was fenced | A copy that outlasts the minute of a change of members would start over for ever. It also misses a returning replica that is elected |
| Raise the term by a random number at a cold start | Restores log matching, but not for applied entries. Half of the lost histories would then have the higher term, and win |
| A running checksum in each entry and snapshot | Exact, but changes two formats that dc6fd203 must read during an upgrade |
| Compare the ends of the logs | Chosen. No format changes, and nothing is added to a commit |

A returning replica that met the voters while they had no leader could still be elected. That is now [prevented](forked-log.md), except in a forced recovery.

**Test.** `ForkedLogTest`. Without the fix, its six cases with a fork fail: five leaders have values of the lost history, and in the sixth the replicas differ for good.
