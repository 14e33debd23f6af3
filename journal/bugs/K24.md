# K24: a viewer can starve after more than 64 servers have answered 429

Status: open

Found by a model reading [server-search.md](../server-search.md). Without trackers, servers after the first 64 are asked once a second in all.

**Two promises conflict.** A viewer sends overloaded servers at most 11 requests a second, and nothing tells it which one has recovered. In the 10 s that count as starvation it can ask 110, so no schedule serves a larger fleet in time. Asking all in turn would take 47 s for 512 in place of minutes, but would give up the 7 s for the nearest 64. It was not built.

**Test.** `ServerSearchTest.findsServerWhoseOverloadEndsAfterMoreThan64OverloadedOnes` is an expected failure.
