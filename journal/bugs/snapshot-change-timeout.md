# snapshot-change-timeout: a slow or interrupted catch-up starts over for ever

Status: fixed

Found by a model testing storage. A tracker with an empty disk on a slow link downloaded a shard's snapshot again and again, and the shard had an election each minute.
The emptied tracker that [did not rebuild its replicas](../homes-at-full-size.md#six-trackers) in a run with 2M viewers probably met the same causes; that run was not repeated. Its groups were not rebuilt one after another: the control leader starts all changes at once.

| Cause | Fix |
|---|---|
| JRaft ends an added node's catch-up, and closes the snapshot, once no heartbeat was answered for 500 ms. A busy tracker stalls that long every few seconds | `CatchUp` starts the replicator itself, and asks JRaft for the change only once the node has caught up |
| After a minute the leader stepped down, and the new term cancelled the download | The call fails, but the transfer goes on, and the repeated command joins it |
| An append timed out after 5 s, although it only waited behind 32 MB of earlier ones. All were then sent again | Its timeout restarts whenever an earlier request is answered. A catch-up has at most 2 MB in flight for each group |
| An offer of a snapshot timed out after 5 minutes | Those count from the last request for a chunk |
| A move was abandoned after 90 s | Those count from the last new maximum of the download, or minimum of the lag. A target that never gains on the leader is still abandoned |
| After the snapshot came up to five times its size in entries | The leader first takes a new snapshot if the entries since the last one exceed that one's size |

A first attempt only extended the leader's deadline while chunks were requested. It failed on the first and third cause.

| One run each, on shared cores, for a snapshot of 20 MB | Before | After |
|---|---|---|
| `control/slow_snapshot_never_completes`: the link needs 75 s | No voter after 240 s | A voter after 138 s, with 32 MB and no election |
| `control/stalling_tracker_never_rebuilds`: 15 s, and stalls of 1.1 s every 6 s | No voter after 155 s and 81 MB | A voter after 38 s, with 26 MB |

The fixes were not measured one by one.

**Cost.** One more snapshot on the leader for each added replica. A tracker's report has a new field, which 92c502a9 ignores. A link below about 100 kB/s still times out on a single chunk.

**Tests.** Those two scripts, `CatchUpTest`, `ProgressTimeoutTest`, `AppendQueueTest` and `ReplicaPlannerTest.moveIsAbandonedOnlyOnceItsDownloadStopsAdvancing`.
