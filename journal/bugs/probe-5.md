# probe-5: a cut-off account service misses an undo if the server that knew the withdrawal dies

Status: fixed

Found by a model testing partitions. Server 1 told the service of a withdrawal and died. After the undo, the service answered 410 for as long as it was cut off from the trackers, although server 2 knew of the undo.

**Cause.** Only the server that gave the 410 could lift it ([K22](K22.md)). Another's 404 may mean that it has missed the withdrawal.

**Fix.** A server's 404 and 410 carry the record's version, read together with the state, and the highest wins. A tie goes to the withdrawal. A deletion, and a refusal that comes from a [diverged](../follower-copies.md) record, have no comparable version, so only their own server lifts them.

**Sibling.** The probe asked servers that the trackers no longer named only if all named ones were silent, since such a server might have missed an undo. A named server's stale 404 thus hid one that knew of a withdrawal. With versions, asking more servers cannot give a worse answer, so both groups are asked.

**Limit.** If the only server with a diverged withdrawal dies, a cut-off service refuses the title until it reaches a tracker. That is the safe side.

**Tests.** In `WithdrawalProbeTest`, `undoCountsAfterTheServerThatKnewTheWithdrawalHasDied` fails without versions, and has three cases in which the refusal must stay. `staleNamedServerDoesNotHideAnOmittedOneThatKnows` fails without the second change.
