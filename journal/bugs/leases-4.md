# leases-4: a lease archive's padding was read as viewers

Status: fixed

Found by its test, and by a model reading the fix of [leases-1](leases-1.md), which had been pushed although that test failed. A new leader counted 96 more entries for each archive.

**Cause and fix.** The padding was added to the writer only. The reader now skips it.

**Test.** `ShardCapacityTest.longLeaseHistoriesStayWithinTheirShareOfTheHeapAndTheLog`.
