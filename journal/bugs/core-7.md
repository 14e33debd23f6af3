# core-7: oversized records overloaded trackers

Status: fixed

Found by a model testing the trackers. The range total was checked only for new titles. Now the resulting size is, and records over 256 ranges share one rate. The reproduction refused 0 of 228 joins, at 5 MiB/s of writes. Test: `ShardCapacityTest`. It fails on ec8b68cd.
