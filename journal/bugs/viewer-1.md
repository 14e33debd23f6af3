# viewer-1: at a round trip of 1 s, no byte arrived

Status: fixed

Found by a model testing the SDK and `watch`. Another found it too (swarm-8).

**Cause.** TCP, TLS and the request take three round trips. Timeouts allowed two, and at most 2.8 s.

**Fix.** The timeout covers three round trips to the tracker, or the shorter of the last two first-byte delays. A search's connected request gets 5.6 s, doubling to 22.4 s. One without a connection still gets 2.8 s, which [sdk-4](sdk-4.md) extends. Delaying the verdict on the rate too failed `TransferPolicyTest`, and was undone.

**Test.** `SlowPathTest.piecesArriveHoweverLateTheFirstByteIs` failed without the fix.

**Siblings.** On a slow downlink, `SilenceMonitor` also gave a server's new connection only two round trips; `TransferPolicyTest.newConnectionToAServerGetsThreeRoundTripsOnASlowDownlink` failed without that fix. The fixed limit on a manifest went with [viewer-3](viewer-3.md). The limits on a peer's handshake stay, since a viewer that exceeds them plays from servers.
