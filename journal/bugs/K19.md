# K19: viewers without a lease banned any peer

Status: fixed

Found by a model reviewing the times to return. Four viewer ids banned any peer from a shard, and two sufficed in the 30 s after an election.

**Cause.** The shard forgot ended leases, so it had two exceptions for true reports without proof.

**Fix.** The proof is now logged ([K10](K10.md)), and both exceptions are gone. Two ids that do get a lease on a peer can still ban it falsely: the tracker never sees the bytes.

**What remains.** Beyond a peer's last 64 viewers the proof is a Bloom filter, which cannot be exact in bounded memory. By calculation it matches 0.5% of strangers once the peer has served 128 viewers, 15% at 320, and 85% at 1,064. Four matches ban.

**Test.** `ShardAnswerTest.viewersWithoutALeaseCannotBanAPeer` was an expected failure.
