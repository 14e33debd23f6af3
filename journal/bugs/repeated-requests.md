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

**Why it stays.** Until its first response, a client sees the same from a hung backend and from a queue: an open connection, and silence. Behind a proxy, even the handshake is prompt in both cases.
So any time after which it repeats is also a latency at which every new client doubles its load, and a service above half of its capacity then never returns below that latency. The regression test therefore allows no repetition within ten attempt delays, which is the whole timeout.
This is a trade-off: one repetition after about 15 s would help a caller, and callers that retry already repeat after 20 s. It is untried, and needs the throttled run above. The request ends after 20 s with an error that names the service and the timeout. A proxy's own timeout and health checks can tell the two cases apart.

**Test.** `MultiAddressClientTest.slowServiceGetsNoRepetitionsFromANewClient` fails without the fix. The two tests of repetitions now pool a connection first, and still fail without repetitions. `firstRequestOutlastsAHungBackend` is the expected failure for the cost: a new client cannot tell a hung backend from an overloaded service, where a repetition caused this bug.
