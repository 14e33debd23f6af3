# saturated-shard: the home of a split title refuses thousands of exchanges a second

Status: fixed

**Found** by a model that ran `homes-zone-12` with 2M viewers on 92c502a9. Shard 23 refused 2,000 to 18,000 exchanges a second for nine minutes, and its thread was 79 to 96% busy with only 100,000 viewers.

## Cause
The first explanation was that the planners counted viewers and not CPU time. That was true, and [was changed](../demand-balancing.md), but it was not the whole cause. In the next run at 2M, the planners had cut the shard to 36,000 viewers
and its thread was under half busy, yet it still refused 2,000 to 7,000 exchanges a second, on whichever tracker led it. Its member count had stopped at 518,000, where the [heap's share](../shard-state.md#heap-accounting) admits no further dormant peer.

Shard 23 is the home of the most popular title, which is split over 16 shards. Each device that caches that title registered with the home, was told to move it, and evicted it there. That left an empty record for 330 s.
Once those records had filled the shard, it refused new peers before it could tell them to move. They returned every minute for as long as they were online, and their copies served nobody.

`sim` never showed this, because its shards have no heap limit.

## Fix
If none of an unknown peer's cached titles belongs to the shard, the shard answers with the move and a `DEFERRED` refusal, and stores nothing. The peer drops a link that has only been refused, so the eviction's exchange is saved too.
Clients of 92c502a9 already apply advice that comes with a refusal. A peer with one title that does belong there is stored as before.

`WRONG_SHARD` would have been the more exact reason, but the protocol tells clients to follow its route with all their titles.

## Test
`TitleMoveTest.homeOfASplitTitleKeepsNoRecordOfItsHolders`, and [the runs at 2M](../homes-at-full-size.md).
