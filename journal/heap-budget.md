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

`HeapBudget` is applied every second. The figures are computed, in MiB, for 6,000 PIDs without feeds and 40,000 titles.

| Part | Counted as | Limit | Of 2 GiB | Of 2.7 GiB | Of 6 GiB |
|---|---|---|---|---|---|
| Idle | | | 64 | 64 | 64 |
| Active map | One version | A map is refused if three versions exceed 1/2 | 137 | 137 | 137 |
| Control table | 500 bytes an entry and 3 a character | 1/3, or [more of a small heap](bugs/small-heap-catalogue.md) | 180 | 180 | 180 |
| [Encoded records](followers-downloads.md) | 1/8 of the table | 1/64 | 22 | 22 | 22 |
| Shards | The rest, less what the rules below take | | 1,380 | 2,130 | 5,740 |
| Shards, with the first budget | | | 715 | 1,390 | 4,680 |

A shard's [state](shard-state.md#heap-accounting) ends at 70% of its share, and at 90% while viewers replace evicted peers. The remainder is for garbage, and also takes what is short-lived.
The share is cut only as far as one sum needs: state at 90%, two more versions for a change, and full response buffers (1/16 of the heap, up to 256 MiB).

Readers of earlier versions have no reserve. They get what that sum leaves with the state that is in use, and are [disconnected as it grows](bugs/readers-exhaust-heap.md). With shards at 70%, that is two versions or more at the planned sizes.
A leader counts with its state, and another replica as a full table, which is 45% of its share.

The table's factors come from its structures, and were not measured with a histogram. They give 4.7 kB for a title; the crash was at 5.9 kB, which includes everything else.

## The first budget reserved too much

It took seven map versions and the response buffers from the shards at all times, on top of their own 30% for garbage. Since dormant peers get 47.5% of a share, they lost half of their room at 2.7 GiB.
`homes` with 500,000 viewers then sent 0.20 exchanges a second for each viewer in place of 0.16, and servers sent 13% of the bytes, in one run. See [the bug](bugs/map-reserve-starves-shards.md).

| Option, at 2.7 GiB | Share | Result |
|---|---|---|
| Shrink the share only while versions are in use | 2,360 | No bound: a version takes its memory at once, and acknowledged holdings must stay for 330 s |
| Every short-lived part beside state at 90% | 1,820 | Still a third less than 92c502a9, for a sum that needs a crowd, full shards, a change and slow readers at once |
| Two sums: state at 70% beside everything, and at 90% beside a change. Readers get four versions | 1,980 | |
| The two sums, with two for a large map | 2,320 | Built first. Neither sum covered the whole, and [readers ended a tracker](bugs/readers-exhaust-heap.md) |
| One sum, and readers get what is not in use | 2,130 | Chosen |
| Stop viewers from borrowing above 70% | 2,340 | It brings back [dormant-blocks-joins](bugs/dormant-blocks-joins.md) |
| Count only the replicas that lead | | It would fail in a failover |

**Cost.** Shards have 67% of 92c502a9's share at 2 GiB, 77% at 2.7 GiB and 93% at 6 GiB. That release's share was the whole heap, whatever else it held. A tracker decodes only one earlier version of a large map at a time.

## What the budget does not cover

- The tracker that takes a write checks it against its own heap, so all need the same. A restore is not refused.
- A map's size is checked once it has been parsed, which takes up to 400 MB at the limit of PIDs.
- Readers learn of a larger state within a second, and one that is decoding a version ends that first.
- For some minutes after `shard grow`, the earlier shards' state may reach 95% of their shares.
- A larger map shrinks the shards' share at once, but their state only within minutes, in which [viewers may still add a fifth](bugs/share-cut-refuses-joins.md).
- [Servers' sets of titles](bugs/server-titles-heap.md) are bounded when a server registers. Those of known servers grow with the catalogue, up to its limit, and with the replicas that a tracker takes over.
- Request bodies, manifests being sent, and responses below 64 KiB are bounded only by the number of connections.

The counted state is well above the real one. A full leader's heap had about 60% of it with one range for each peer, and 25% with 100, by the collector's log of one run each.
