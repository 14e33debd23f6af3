# small-heap-catalogue: trackers of 512 MiB refuse the planned 40,000 titles

Status: fixed

Found by a model [testing the catalogue's fixes](../testing-catalogue-fixes.md). The setup of `divergence/large_import_survives_failover` got 413, although 92c502a9 holds and imports that catalogue in the same heap.

**Cause.** The fix of [title-count-heap](title-count-heap.md) limited the table to a third of any heap. That is 171 MiB here, and 40,000 titles count as 180.

**Fix.** The limit is 256 MiB, but at least a third and at most half of the heap.

**Cost.** Below 768 MiB, a full catalogue leaves less for the shards and the map.

**Tests.** That system test, unchanged, and `HeapBudgetTest.plannedCatalogueFitsInAHeapOf512Mib`.
