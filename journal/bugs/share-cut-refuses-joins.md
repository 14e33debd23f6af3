# share-cut-refuses-joins: a large map, or the upgrade, closed a shard to viewers

Status: fixed

Found by a model [testing the shard's fixes](../testing-shard-fixes.md), before any release had it. A shard had as many dormant peers as it admits. After a large map was pushed, 40 of 40 joins got `OVERLOADED`.
The same followed the upgrade from 92c502a9 of a cluster that already had the map. By the code it lasts until evicted peers have expired, up to 10 minutes.

**Cause.** [The heap's budget](../heap-budget.md) takes the map's and the catalogue's bytes from the shards at once. With the documented 2 GiB, 6,000 PIDs and 40,000 titles, the same peers are then 132% of the share.
[Viewers could use the room of dormant peers](dormant-blocks-joins.md) only up to a fifth of the share. A new leader also counted none as dormant until it had loaded them.

**Fix.** While its state exceeds 75% of the share, a shard keeps as much of its former share as would make it 75%. Viewers borrow from that, and their ranges count against it. It never grows within a term, and shrinks with the state.
Eviction and the admission of dormant peers use the real share, as does the limit on viewers' own state. While a new leader loads its dormant peers, any of its state may count as theirs.

| Other option | Why not |
|---|---|
| Never count dormant peers against viewers | Viewers turn dormant, so the state would have no bound |
| Derive the former share from the dormant bytes | The same |
| Reserve five map versions instead of seven | The peers would still be 95% of the share |

**Cost.** After such a cut, viewers can add about a fifth to the state, for up to about 10 minutes. A new leader cannot tell a cut from a crowd, so each election in an overfull shard allows that fifth again, up to 70% of the share plus the dormant peers.

**Tests.** `ShardCapacityTest.thirdOfTheShareAdmitsViewersAndTheirHoldingsAtOnce`, `stateAboveASmallerShareIsBoundedAndEndsWithTheDormantPeers` and `newLeaderAdmitsViewersBeforeItHasLoadedTheDormantPeers`; `core/smaller_share_refuses_joins` and its variant `upgrade`.
