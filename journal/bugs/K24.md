# K24: a viewer can starve after more than 64 servers have answered 429

Status: open

Found by a model reading [server-search.md](../server-search.md). Without trackers, servers after the first 64 were asked once a second in all.

**Two promises conflict.** A viewer sends overloaded servers at most 11 requests a second, and nothing tells it which one has recovered. In the 10 s that count as starvation it can ask 110, so no schedule serves a larger fleet in time. Asking all in turn would take 47 s for 512 in place of minutes, but would give up the 7 s for the nearest 64. It was not built.

**What was done.** The nearest 64 take 9.1 of the 11 requests, and the others now get one every 0.6 s. That shortens the longest wait among 512 servers from 448 to 269 s, for 0.7 more requests a second. Going further needs a server that holds a refused request until it has room, which changes the piece protocol.

**A failed attempt.** With every overloaded server in each pass of 7 s, the expected failure passed. A viewer then sent 512 overloaded servers 73 requests a second, against the promised 11, so it was removed.

**Fixed while an account service is reachable.** It can tell the viewer what the viewer may not ask. A server's 404 now states its load. Without trackers, `ServerLoadProbe` asks a descriptor's servers for a missing piece, which takes no slot, and moves those with a free slot to the front.
It asks until eight are free ([load-probe-threads](load-probe-threads.md)), and each server at most every 1.5 s for all titles and viewers. A searching viewer gets a descriptor every 2 s. Descriptors of up to 64 servers are not probed.

The cost is up to 2,000 requests a second for each account service, and a connection and a thread for each server, if all of 3,000 servers are overloaded during an outage. That size was not run. A server of 0.4.0 keeps its position.

**Open: an outage of the account services too.** The viewer is then alone with the conflict above. A server that held refused requests would need a connection for each waiting viewer, and 64 or more of them from each viewer.

**Tests.** `ServerLoadProbeTest` and `PieceServerTest.answerForAMissingPieceStatesTheLoad` cover the service, and `ServerSearchTest.findsFormerlyOverloadedServerThatADescriptorMovesToTheFront` the viewer. No test has both on real processes.
With a descriptor that never changes, `ServerSearchTest.findsServerWhoseOverloadEndsAfterMoreThan64OverloadedOnes` is an expected failure. `everyServerOfTheLongestDescriptorIsAskedWithinFiveMinutesOfOverload` checks the bound and the rate, and failed before.
