# core-1: holdings reports put every tracker in an OutOfMemoryError restart loop

Status: open

Found by two models, testing the trackers and the guards. 30 viewer ids without a pass each reported 2,048 titles of 2^20 pieces, in under 5,000 datagrams. All trackers exited, and again after each restart.

**Cause.** The census spent 10 KB on each reported title, with no bound over peers, and each new leader counted the logged peers again. A limit for each id cannot help, since ids are free, and a
check against the catalogue would make shards depend on the control group.

**First fix.** `ShardCapacity` bounded the census, indexed titles, ranges, leases and members, each by an estimate against the shard's whole share of the heap. A model auditing it sent one heartbeat
from each of 200,000 ids, and heaps of 256 MiB ran out again: the bounds added up to more than the heap.

**Fix.** `StateLimiter` also bounds the sum, with measured sizes, at 70% of the share. Exchanges without a demand need no pass, and stop at 50%. So dormant peers, true or false, are refused before any viewer,
and cannot use up the ranges. A refused dormant peer waits 60 s. Servers are always admitted.
Released leases used to wait for their expiry uncounted, up to 5,000 for each viewer; they are now purged once they far outnumber the live ones.

| Heap in use for each of 45,000, with the table; one run, which varies with the hash tables' sizes | Bytes | Counted |
|---|---|---|
| A viewer | 690 | 1,150 |
| With 1 lease; with 8 | 1,120; 2,630 | 1,390; 3,070 |
| A peer with 1 range; with 21; also dormant, with 21 | 1,210; 2,720; 4,640 | 1,310; 4,510; 4,510 |
| A peer with a title of its own | 1,570 | 1,820 |

| Run on three real trackers, once each | Result |
|---|---|
| 262,144 ids at heaps of 256 MiB, then a kill | No exit |
| This build on data directories on which two trackers of ec8b68cd had just exited | No exit; the holdings are audited; every shard gives a list |
| Then 300 ids with passes and 2,048 real titles of 2^20 pieces, in 48,000 datagrams, and a kill | No exit; every shard gives a list |
| The last two again on c4fe875f, then 300 ids without passes, in 112,000 datagrams, and a kill | No exit; 81 audits found no loss; every shard gives a list |

**Documented scale.** `ShardCapacityTest` fills a twentieth of the largest documented shard, 200,000 viewers with two leases and two ranges, in a seventh of 6 GB. Nothing was run at full size. In `sim`, a shard of `homes` at
scale 0.005 had 6,300 members, 8,700 ranges and 2,300 leases. By extrapolation, 2M such viewers need about twice the documented heap to keep every dormant peer. The sizing table predates dormant peers.

**Cost.** `ListBenchmark` with 100,000 holders, four alternating runs on an idle machine: a median of 3.0 µs a list (2.9 to 3.1) with this fix and [K10](K10.md)'s, against 3.2 (2.6 to 5.5) at ec8b68cd. That does not resolve a difference below 15%.

**What remains.** Ids that have passes can fill a shard, which then refuses new viewers. Peers with over 256 ranges share one rate for logging ([core-7](core-7.md)), which about 20 of them can use up, and one for indexing.
One viewer can hold 32 leases in each shard, also on servers; a lower limit would only take more ids.
Dormant peers are now [evicted](dormant-blocks-joins.md), but an id with a pass and a demand sends what a real viewer sends, so a full shard cannot choose whom to refuse. A quota for each subject would help only with a login, which already limits new ids, and has not been tried.
`ShardCollusionTest.idleViewersWithPassesDoNotFillAShard` is an expected failure.

**Tests.** `ShardCapacityTest` and `ExtremeExchangeTest`.
