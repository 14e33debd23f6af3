# K10: late accusers did not ban a corrupt peer

Status: fixed

Found by a model reviewing the protocol. Two or three viewers that reported corruption after a partition were acknowledged, and the peer stayed listed.

**Cause.** A report counted only with proof of a lease, and the proof was in the leader's memory: each viewer's last released source, and each peer's last 32 expired
leases. An election, or the viewer's removal after 20 s of silence, erased it. Two exceptions patched over that, and caused [K19](K19.md).

**Fix.** `LeaseHistory` logs, for each peer, 32-bit hashes of the last 64 viewers whose leases on it have ended, and of its first accuser ([core-5](core-5.md)). It replaces both
lists and both exceptions. A successor's standby keeps it decoded, so a failover does not wait for it.

| Option | Why not |
|---|---|
| The viewer presents its ticket | Stateless, but clients that follow the present protocol send none, and the source's ticket key changes |
| A new kind of record | A follower of ec8b68cd throws on it during a rolling upgrade, as in [K14](K14.md) |
| Keep ended leases as records | A leader of ec8b68cd would charge their slots, and each takes 64 bytes against 4 |

The record has the kind `SHARED_ENDPOINT`, is longer than an endpoint's, and has a hash of the peer's id as its key. By reading, a leader of ec8b68cd takes it for a silent member's and deletes it after 20 s.

**A regression, and its fix.** At first, viewers beyond the last 64 did not count at all, so a corrupt peer could flush its own history. A model testing the fix showed that. Displaced viewers now go into a
Bloom filter of 1,024 bits, and four accusers that it matches ban the peer. It never misses a true one, which a longer list or an age limit would.

**Cost.** One record of 16 to 408 bytes for each peer that has served, written again when another viewer's lease on it ends. A lease that ended under an earlier release is unknown.

**Tests.** `ShardAnswerTest.twoLateAccusersBanAPeer` was an expected failure. `ShardRankingTest` has `twoAccusersBanAPeerLongAfterTheirLeasesAndManyOthersHaveEnded`. The accusers of its
`fourAccusersBanAPeerEvenIfTheirLeasesAreForgotten` never had a lease, so it asserted K19; they now have had one.
