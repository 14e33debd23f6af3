# catalogue-1: a resumed tracker ran abandoned writes, which deleted a later title

Status: fixed

Found by a model testing publishing and the title lifecycle. `title delete film` timed out on a paused tracker and succeeded on the next. New content was published under the name. When the first tracker resumed, it read the request from its socket, and every server deleted the new title. `publish --replace` did the same.

**Cause.** A write named only its subject. Nothing identified it, or tied it to the state that its sender had seen.

**Fix.** Before its first attempt, `AdminClient` reads the control revision. Every attempt carries that base and one request id. Each subject (a title's name, a lever, a map source, a node, a split, the shard count) has a key with its last 8 claims. In the write's own transaction, `WriteGuard`:

1. succeeds without effect if the key has this id;
2. refuses the write if the key or the epoch is newer than the base;
3. otherwise adds its claim, even if the write changes nothing.

Each claim stores the key's previous revision, so a tracker knows whether a claim may have been evicted. If none was, the refusal is definite (`Retry-After: 0`), and a client none of whose attempts has an unknown outcome starts again. A restore conflicts with any later write to the policy, maps or splits, and commits the policy together with its epoch.

A request without the headers gets its base on arrival. `PauseMonitor` dates it before any pause in which it may have waited. See [writes-4](writes-4.md), [writes-8](writes-8.md) and the limit in [plain-write-delay](plain-write-delay.md).

**Rejected.** Recognizing request ids alone misses a request that never committed anywhere. Compare-and-set on the value misses an undo of a write that has not run yet. A deadline needs synchronized clocks. One guard for the whole layout would conflict with the controller's writes.

**First version.** It left nodes, splits, the shard count and restores unguarded, and refused concurrent writers ([operator-5](operator-5.md)). Testers then found writes-1 to writes-9.

**Cost.** One more request and one empty control-log entry for each write, and one more key for each title's name.

**Not guarded.** `node recover` has no quorum to ask. It plans from the state in which it runs.

**Tests.** `GuardedWriteTest`, `AdminWriteTest.abandonedRequestDoesNotReverseALaterOne` (seven routes) and `ControlBackupTest.lateRestoreDoesNotReplaceALaterPolicy` fail with the claims disabled. Both reproductions held in 3 of 3 runs.
