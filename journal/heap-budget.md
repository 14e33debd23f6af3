# One budget for a tracker's heap

Each part of a tracker bounded itself against the whole heap: maps at 75%, shards at 70%, responses at 12.5%, and the catalogue not at all. Three crashes came from parts outside even those bounds:
[former maps](bugs/retained-map-versions.md), [polls](bugs/poll-responses-heap.md) and [titles](bugs/title-count-heap.md).

## Options

| Option | Result |
|---|---|
| Fixed shares | A third for titles and half for maps would leave the shards a tenth at every size |
| Refuse by the heap in use after a collection | It depends on the collector and on the moment, and differs among trackers, so no limit could be stated |
| Maps and the table take what their sizes need, up to a limit, and the shards get the rest | Chosen. The shards' share can then shrink, which needed [the eviction of dormant peers](bugs/dormant-blocks-joins.md) |

## Shares

`HeapBudget` is applied every second. The figures are computed, for 6,000 PIDs without feeds and 40,000 titles.

| Part | Counted as | Limit | Of 2 GiB | Of 6 GiB |
|---|---|---|---|---|
| Idle | | | 64 MiB | 64 MiB |
| Responses | Their limit | 1/16, and 256 MiB | 128 | 256 |
| Maps | Seven versions: three for a change, and four that readers hold | 1/2; a map is refused if three versions exceed that | 961 | 961 |
| Control table | 500 bytes an entry and 3 a character | 1/3, or [more of a small heap](bugs/small-heap-catalogue.md) | 180 | 180 |
| Shards | The rest, of which [state](shard-state.md#heap-accounting) may take 70% | | 715 | 4,683 |

The table's factors come from its structures, and were not measured with a histogram. They give 4.7 kB for a title; the crash was at 5.9 kB, which includes everything else.

**Cost.** With that map, shards have 36% of their former share at 2 GiB, and 77% at 6 GiB. By the shard's own estimates, the documented numbers of viewers still fit, but fewer dormant peers do. A tracker also decodes only one earlier version of a large map at a time.

That cost is real. `homes` with 500,000 viewers on the lab's former heaps of 2.7 GiB sent 0.20 exchanges a second for each viewer in place of 0.16, and servers sent 13% of the bytes, in one run. The likely cause is refused dormant peers: `sim`, which has no heap limit, showed no such change.
The lab now gives trackers 28 kB for each viewer of a workload with returning devices, in place of 8 kB. Lending the maps' reserve to dormant peers is not possible, since acknowledged holdings must stay for 330 s. Counting only the replicas that lead would fail in a failover.

**Runs.** On three trackers of 2 GiB, once each: 200 patches of 6,000 PIDs beside shards that 40,770 dormant peers had filled, 3,000 modelled servers fetching a full list of revocations, and titles up to the refusal with a restart. No tracker exited.

## What the budget does not cover

- The tracker that takes a write checks it against its own heap, so all need the same. A restore is not refused.
- A map's size is checked once it has been parsed, which takes up to 400 MB at the limit of PIDs.
- Readers may always hold two versions and decode two more. If a version exceeds 1/14 of the heap, as with 6,000 PIDs and feeds in 2 GiB, slow readers during a change can exceed the maps' share.
- A larger map shrinks the shards' share at once, but their state only within minutes, in which [viewers may still add a fifth](bugs/share-cut-refuses-joins.md).
- Servers' sets of titles, about 17 MB in each replica for 3,000 servers and 40,000 titles, come out of the shards' room for garbage.
- Request bodies, manifests being sent, and responses below 64 KiB are bounded only by the number of connections.
