# K24: a viewer can starve after more than 64 servers have answered 429

Status: open

Found by a model reading [server-search.md](../server-search.md). Without trackers, servers after the first 64 were asked once a second in all.

**Two promises conflict.** A viewer sends overloaded servers at most 11 requests a second, and nothing tells it which one has recovered. In the 10 s that count as starvation it can ask 110, so no schedule serves a larger fleet in time. Asking all in turn would take 47 s for 512 in place of minutes, but would give up the 7 s for the nearest 64. It was not built.

**What was done.** The nearest 64 take 9.1 of the 11 requests, and the others now get one every 0.6 s. That shortens the longest wait among 512 servers from 448 to 269 s, for 0.7 more requests a second. Going further needs a server that holds a refused request until it has room, which changes the piece protocol.

**A failed attempt.** With every overloaded server in each pass of 7 s, the expected failure passed. A viewer then sent 512 overloaded servers 73 requests a second, against the promised 11, so it was removed.

Another way was not built: without trackers, the account service could probe a title's servers with requests for one byte, and move a free one to the front of its descriptors. That would leave only an outage of both.

**Test.** `ServerSearchTest.findsServerWhoseOverloadEndsAfterMoreThan64OverloadedOnes` is an expected failure. `everyServerOfTheLongestDescriptorIsAskedWithinFiveMinutesOfOverload` checks the bound and the rate, and failed before.
