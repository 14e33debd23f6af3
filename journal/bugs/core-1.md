# core-1: holdings reports put trackers in a restart loop

Status: fixed

Found by a model testing the trackers. The census spent 10 KB on each reported title, again in each term. `ShardCapacity` now bounds the census, indexed titles, ranges, leases and members by the shard's share of the heap, since ids are free. The divisors are estimates, not measurements. A full shard refuses new viewers. The reproduction had 0 exits after 4,800 datagrams. Not run: more ids, real passes, an old data directory, CPU cost. Tests: `ShardCapacityTest`, `ExtremeExchangeTest`. The first test named fails on ec8b68cd.
