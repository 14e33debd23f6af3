# large-frame-stall: one large message stalls all of a tracker's replication

Status: fixed

Found by a model running CI: on saturated cores, `TransportTest.largestMessageMakesRoundTripAndLargerOneIsRefused` failed now and then with "nothing received for 4 s".

**Cause.** Netty's TLS handler encrypts all of a write before it sends the first byte. Without the optimizing compiler, as in tests, 16 MiB can take longer than the peer's read timeout.
Responses are encrypted on the thread that serves every Raft group, so such a response also delayed their heartbeats and commits.

**Fix.** `ChunkedWriter` passes a frame to TLS in chunks of 256 KiB, and lets the event loop poll between them. Smaller frames pass unchanged, and so do the bytes on the wire.

During the echo of 16 MiB on busy cores, the slowest small request on another connection took 1.6, 3.0 and 1.5 s before, and 0.23, 0.27 and 0.14 s after. Those were alternate runs with C1 only.

**Test.** `ChunkedWriterTest`.
