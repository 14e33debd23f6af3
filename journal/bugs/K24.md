# K24: a viewer can starve after more than 64 servers have answered 429

Status: open

Found by a model reading [server-search.md](../server-search.md). Without trackers, servers after the first 64 are asked once a second in all. A faster pass conflicts with the limit of 11 requests a second to overloaded servers. No fix was tried. `ServerSearchTest.findsServerWhoseOverloadEndsAfterMoreThan64OverloadedOnes` shows it.
