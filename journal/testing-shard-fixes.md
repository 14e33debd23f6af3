# Testing the fixes of the shard, the trackers' heap and sources' uploads

A model that wrote none of these fixes read them, and tested the first two on the real programs. Other work shared the cores. The fixes of uploads, relays' allowances, manifests and repeated removals were only read.

## Found

[share-cut-refuses-joins](bugs/share-cut-refuses-joins.md), a regression by the heap's budget. Before its fix, each variant of its test failed once, with 40 of 40 joins refused.
After it, the variant `upgrade` passed once. The other had one `OVERLOADED`, just after the map's push on starved cores, and then passed once. The code gives only the admission controller as the cause of that one; the test does not log enough to show it.

## Runs

| Run, once each | Result |
|---|---|
| `audit/extended_audit:relays`, before that fix | **Failed** `availability` twice; no other violation in 101,000 exchanges and 61 terms. See below |
| The same with one tracker of 92c502a9 and two upgraded ones, through kills, a pause, an isolation and a rolling restart | No violation in 33 terms, and no exception in a log |
| Trackers of 2 GiB with 153,000 titles, shards full of dormant peers, 6,000 PIDs, 25 patches beside exports of earlier versions, and a kill of all | No tracker exited |

**The audit's failure.** Both gaps of 32 s began when all trackers were killed, which the audit does not judge. The trackers took 25 s to return, and answered the probes' servers at once, but one probing viewer only 5 to 7 s later, once with a pace of 10 s.
The next fault had begun by then, and the checker charges a fault with the gap that is open at its start. 92c502a9 failed in the same way in one run of those four faults, with viewers up to 4 s late, so this is no regression. Neither the checker nor the admission was changed, and the audit can fail so again.

## Review

| Subject | Verdict |
|---|---|
| `ShardAnswerTest` expects 3 records | As strict: the third is the endpoint, and the peer's id must still start exactly one |
| `PinnedVersionsTest` has a heap of 224 | As strict: 224 / 32 and 75% of 10 are both 7 matrices |
| `documentedShardFitsItsShareOfTheHeap` | Stricter. It has no dormant peers, and so could not show the regression |
| `TrafficRecorderTest`, `HeapDividerTest`, `PieceServerTest` | The same assertions |
| `viewerCannotBecomeAServer` became `viewerCannotTakeTheIdOfAServer` | It asserted the lockout that was fixed. `ShardEndpointTest` now checks that direction with both incarnations |
| `smallerShareEvictsDormantPeersAndAdmitsViewersAtOnce` | It waits 8 s after the election, which hid that a new leader refused viewers at first. That is now fixed and tested |
| K19 and core-1 stay open | Nothing shows that they cannot be fixed, and nothing claims it. Idle leases on servers, the rate of large peers and forged retries have no expected failure |
| "The heaps hold every viewer" | It was false after a cut of the share. At 4 and 6 GB it is computed, not measured |
| `ListService` refers to K30 for provisional servers | That file did not mention them, and now does |

## Untried leads

- About 70 stalled polls of 1.4 MB take the polls' whole share of 2 GiB, and one server's credential can open them. Every poll above 64 KiB then gets 503 for up to 60 s, and again if they reconnect.
- Freed lists count as a shard's state for the rest of the term, so a large eviction may leave less room than expected.
- With feeds, the map takes half of a 4 GB heap. By the shard's estimates, 500,000 viewers then have about 2 kB each, with no room for a crowd.
- Each playing viewer whose server's lease is renewed during a new leader's warm-up now polls. Failovers at scale were not run again.
- A new leader loads all relay records before any dormant peer, which delays the first wake.

## A later run of all new system tests

On 9dd3d897, beside a full CI run, 162 of the 164 system tests that 0.5.0 adds and expects to pass did so. The other two passed when they were repeated once on idle cores:

- `core/smaller_share_refuses_joins` got one `OVERLOADED` of 40, for the first join after the map's push. That is its second such failure on busy cores, and the cause was not traced.
- `access/lost_history_overrules_revocation` failed in its setup, because the account service's first fetch of the keys had timed out.

At a load average of 125, two cases of `LeadershipTransferTest` also failed once. They have margins of about 500 ms in real time, and passed in the runs before and after.
