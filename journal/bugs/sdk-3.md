# sdk-3: a search's requests starved each other on a throttled downlink

Status: fixed

Found by a model testing the fixes of the SDK. With 12 servers at 64 to 128 kbit/s, 6 of 16 viewers got no piece in 90 s. [swarm-10](swarm-10.md) had four servers.

**Cause.** The finder suspected the connect timeout. The transfer events showed that most searches did find a server. Its next packets were lost or queued behind the other responses, so it was judged stalled or slow after 2.8 s, and a new search filled the queue again.

**Fix.** Each late direct transfer that fails within its first 64 KiB doubles a delay, from 5.6 to 22.4 s, and each accepted piece halves it. For that long the next search overlaps its connected requests only 2.8 s apart, and such a transfer is kept. Silent, full and overloaded servers send no byte of a piece, so they never cause the delay.

The first version spaced all requests, so that each dead server then cost 2.8 s. Now they keep their pace, and one that connects beside another is cancelled.

**Cost.** After such a stall, each server that accepts a connection and sends nothing delays the search by 2.8 s.

**Test.** `SlowPathTest.searchDoesNotKeepReplacingWinnersThatPause` failed without the fix, and `earlyStallDoesNotSlowTheSearchAmongSilentServers` with its first version. In one run of the reproduction every viewer got pieces, but the first still took 14 to 56 s at those rates. With the second version and queues of 6 to 64 kB, it took 14 to 63 s.

**Remaining limit.** After an early stall, each server that accepts a connection and sends nothing delays a search by 2.8 s.
