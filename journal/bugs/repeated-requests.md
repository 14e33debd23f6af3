# repeated-requests: repetitions keep an account service overloaded after a pause

Status: open

A lead from reading the fix of [outage-3](outage-3.md), which caused it. A real service with TLS was throttled to about 75 joins a second, got 45 from new SDK clients, and was paused for 8 s.

| Client | After the pause |
|---|---|
| ec8b68cd (1 run) | Recovered in 25 s |
| With repetitions (1 run) | Latency rose until nearly every join timed out, 40 s later |
| First version of the fix (2 runs) | Recovered in 25 s |
| Final version (1 run) | Recovered in 30 s, and no join failed |

**Cause.** Once responses took 2 s, each request was repeated on new connections, whose handshakes are most of a join's cost.

**Fix.** A request is repeated only if the client had a response in the last 20 minutes, since it has no pooled connection otherwise. If that took over 2 s, repetitions wait twice its duration longer, at most 12 s. A first version repeated nothing after a slow response, and a tester made `openTitle` fail with that.

**Cost.** A client's first request waits 20 s if it meets a dead connection or a hung backend, and one after a slow response up to 18 s. A name with several slow addresses still gets each request at all of them.

**Test.** `MultiAddressClientTest.slowServiceGetsNoRepetitionsFromANewClient` fails without the fix. The two tests of repetitions now pool a connection first, and still fail without repetitions. `firstRequestOutlastsAHungBackend` is the expected failure for the cost: a new client cannot tell a hung backend from an overloaded service, where a repetition caused this bug.
