# map-reserve-starves-shards: shards lost half of their heap to map versions that did not exist

Status: fixed

Found by a model [comparing the speed](../speed-comparison.md) with 92c502a9, before any release had it. With heaps of 2.7 GiB, servers sent 13% of the bytes of `homes` in one run, against 7.3% with larger heaps.

**Cause.** The first budget of the heap reserved seven versions of the map, 961 MiB, and all response buffers. At rest, a tracker has one version and no large response. The shards' share halved, and they refused dormant peers.

**Fix.** The share is what the active map and the catalogue leave. Short-lived versions and responses use the shards' room for garbage, and the share is cut only if they would not fit. [The budget](../heap-budget.md#the-first-budget-reserved-too-much) has the figures and the options.

**Cost.** If seven versions exceed a quarter of the heap, readers may hold two earlier versions beside the active one, in place of four in all. A slower ALTO client is disconnected.

The lab's larger heap for `homes` is taken back. The lab registers no titles, so its shards have a computed 85% of 92c502a9's share, since [the responses count too](readers-exhaust-heap.md), less [the servers' titles](server-titles-heap.md). `homes` was not run again at that size.

**Tests.** `HeapBudgetTest.shardsGetWhatThePlannedMapAndCatalogueDoNotUse`, `MapMemoryTest`, `PinnedVersionsTest` and `maps/cost_patches_beside_full_shards`.
