# readers-exhaust-heap: slow readers of the map ended a tracker

Status: fixed

Found by a model [testing the heap's budget](../testing-admin-and-heap-fixes.md). A tracker of 1 GiB had accepted a map of 6,000 PIDs. Two slow ALTO clients and one export of an earlier version were reading when a cost patch came, and it exited with `OutOfMemoryError`, with an empty shard and with a full one.

**Cause.** Readers could always hold two versions and decode two more, whatever the heap had room for. With a change, that made seven versions of up to a sixth of the heap each. Nor did any sum cover readers and responses beside shards at 90% of their share.

**Fix.** The shards' share leaves room for a change and for full response buffers beside state at 90%. Every second, readers get what the state in use leaves beyond those. Further exports and diffs get 503, and the clients of the oldest versions are disconnected.

| Other option | Why not |
|---|---|
| Reserve the readers' versions | It brings back [map-reserve-starves-shards](map-reserve-starves-shards.md), and five of the largest versions leave no room for a catalogue |
| Let readers use a change's room until one starts | Uploads, feeds, previews and staged candidates would each have to evict them and wait |
| Let viewers borrow less | It takes half of their room after a zone's loss |

**Cost.** With the planned map and catalogue, the share is 8% smaller at 2.7 GiB, and unchanged at 2 and 6 GiB. On a tracker whose leaders are full, or whose map is near its limit, an update stream can be disconnected at a change, and a diff of two earlier versions can get 503.

**Tests.** `HeapBudgetTest`, `PinnedVersionsTest`, `HeapDividerTest.leadersCountWhatTheyUseAndOtherReplicasAFullTable`, and `maps/slow_readers_exhaust_heap` with its variant `full`.
