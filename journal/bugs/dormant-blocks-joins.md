# dormant-blocks-joins: idle shards refused every viewer after a zone's loss

Status: fixed

Found by a model testing the limits. A shard had as many dormant peers as it admits, 47.5% of its share of the heap. After a zone's replicas were rebuilt, each share was a third smaller, the same peers took 71%, and 60 of 60 joins got `OVERLOADED`.

**Cause.** Only unknown members were refused. Dormant peers renewed their records for good.

**Fix.** From 55% of its share, a shard evicts dormant peers as they return, until the rest would fit. An evicted peer's exchanges get `OVERLOADED`, so its record expires 330 s after its last acknowledgement, like that of a silent peer. Meanwhile viewers may use the room of dormant peers, up to 20% of the share, which is otherwise kept for garbage.

| Other option | Why not |
|---|---|
| Delete dormant records at once | It breaks the promise that acknowledged holdings last 5 minutes |
| Only remove them from the indexes | A peer with one title would free a tenth of its bytes |
| Admit fewer dormant peers | It costs cached titles all the time, and a larger cut brings the bug back |
| Refuse every dormant peer above the threshold | All return within 270 s, before the first expires, so all would be lost |

**Cost.** For up to about 10 minutes, a shard's counted state can be 90% of its share, or [more after a larger cut](share-cut-refuses-joins.md). A new leader forgets whom its predecessor has evicted, and chooses again.

**Tests.** `ShardCapacityTest.smallerShareEvictsDormantPeersAndAdmitsViewersAtOnce` and `core/zone_loss_refuses_joins`.
