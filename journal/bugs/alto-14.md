# alto-14: `follow --stop` accepted a misspelled ISP

Status: fixed

Found by a model testing maps and their connectors. It exited with 0, and the intended ISP was still followed.

**Fix.** A name that is neither followed nor in the map is refused.

**Test.** `MapReplicationTest.endOfASubscriptionOfAnUnknownIspIsRejected` failed before the fix.
