# Testing the fixes of the admin API's load and of the heap

A model tested 7f821352 for half an hour, on 7 cores at a load average of 100 to 180 on 32. Trackers were real. Servers, peers and viewers were modelled, except where a row says real. Each figure is of one run.

## Bugs

| Id | What happened | New since 92c502a9 |
|---|---|---|
| [refused-servers](bugs/refused-servers.md) | A shard refused 880 of 3,000 servers after an accepted `shard grow`, and 615 after a tracker's loss | Yes: that release admitted every server |
| [readers-exhaust-heap](bugs/readers-exhaust-heap.md) | Slow readers of a map of 6,000 PIDs ended a tracker of 1 GiB, with an empty shard and with a full one | Not run there |
| [withdrawal-backlog](bugs/withdrawal-backlog.md) | A real server of 92c502a9 still served a withdrawn title for 236 s beside fixed trackers | No |

All three are fixed. No script was run with `--control`.

## What held

| Run | Result |
|---|---|
| 2 GiB and 6,000 PIDs. One shard full of dormant peers and viewers with 100 ranges each, slow readers, an export and eight patches | No exit. About 1.3 GiB were live, since such peers take a quarter of what they count. Full response buffers were not part of it |
| `control/library_replacement_beside_fleet`: 40,000 titles replaced beside 1,500 followers, with uplinks of 1 Gbit/s | Every batch was acknowledged, the slowest after 6.7 s. A withdrawal then bound on a real account service and server after 6 s, and on two real servers of 92c502a9 after 10 s |
| The same with 200 Mbit/s, which the downloads filled throughout | The replacement took 285 s, and one batch 33 s. The withdrawal bound after 7 s, and on the earlier release after 15 and 19 s |

## Review

| Item | Verdict |
|---|---|
| `HeapBudgetTest.partsAtTheirLimitsAddUpToLessThanTheHeap` | Too weak. It had two sums, neither of all parts, and assumed that readers stay within a share that nothing enforced. It now has one sum of the table, a change, readers, responses and the shards, with their servers' titles and what they borrow |
| `HeapBudgetTest.shardsGetWhatThePlannedMapAndCatalogueDoNotUse` | That sum lowers its bound at 2.7 GiB from 94% to 86%. The others are unchanged |
| `CataloguePollTest`, `ModelFollower`, `FileSenderTest` | As strict as before; only calls changed |
| "A tracker leads a third of its replicas", for state at 90% | No bound: the only shard's leader leads all of them. Readers now yield instead |
| withdrawal-backlog "needs both sides upgraded" | A fix was left, since an earlier server accepts any states in a page |
| server-titles-heap | Its script checked only exits, which hid refused-servers. A cluster that is founded or grown too far before its fleet registers still refuses servers, as the guarantees say |
| map-reserve-starves-shards | Its return to 7% of bytes from servers is computed, not measured, and the share at 2.7 GiB is now 8% smaller again |
| hung-peer-threads, needless-served-marks | Read only, and no fault found. The second still has no test, since its race lies between two statements |
| shard-state.md: "Servers are always admitted" | False since server-titles-heap; corrected |

## Leads

- Whether `status` shows a server that only some shards refuse.
- Revocations beside the downloads were only read. Above 250, each change sends every follower the whole list, and account services compete with servers for the reserved slots.
- The downloads' slots follow the heap, not the uplink, so a slow uplink delays operators' requests.
- A large map pushed beside shards that are full of viewers, and [the budget's other gaps](heap-budget.md#what-the-budget-does-not-cover).
- `homes` with 500,000 viewers on heaps of 2.7 GiB.

Another model reviewed the lower bound in `shardsGetWhatThePlannedMapAndCatalogueDoNotUse`, 86% for 94% at 2.7 GiB. It accepts it as the cost of the fix of a crash: the former share cannot meet the stricter sum. Its effect on `homes` at that heap is not measured.
