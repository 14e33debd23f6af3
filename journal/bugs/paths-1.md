# paths-1: comparisons disturb small pieces on a downlink near the bitrate

Status: open

Found by a model testing the fix of [playback-5](playback-5.md), which caused it. Viewers lost 36 comparisons a minute, and beside nearer servers the share of healthy peers fell from 86 to 40%.

**Causes.** A sample includes its request's round trip, so it can be below the bitrate on a link that carries it. A request that merely finished first also discarded the peer.

**Partial fix.** A shortfall must last 3 s with little buffered, and each lost comparison doubles the wait for the next, up to 45 s. A source is discarded only if the request was 1.5 times as fast as all transfers together.

| Version, one run each | Comparisons a minute | Mean wait | Peers' share |
|---|---|---|---|
| The 3 s and the rule for discarding | 12 | 4.1 s | 76% |
| Only with little buffered | 7 to 14 | 3.1 s | 94% |
| With the doubling wait | 2 to 4 | 1.7 s | 81% |

The reproduction asks for 85%, so the bug stays open. The rest was not traced, and may be [paths-2](paths-2.md).

**Tests.** `SlowPathTest.nearServerThatMerelyFinishesFirstDiscardsNoPeer` failed without the fix. The rest has no expected failure of its own. One was added and removed again: it failed only because the test's reader assumed 2 MB pieces. With that corrected, the model kept the peer in all of 24 cases, on downlinks of 1.04 to 1.3 times the bitrate.
