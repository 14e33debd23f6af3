# viewer-5: without trackers, small pieces arrived at a third of their bitrate

Status: fixed

Found by a model testing the SDK and `watch`. Another found it too (swarm-5). A 4 Mbit/s title got 0.8 to 1.3 Mbit/s.

**Cause.** Every piece waited for a list until shortly before its deadline, 2.55 s for 250 kB.

**Fix.** The wait runs once, for 3 s from the first piece without a lease. Until the next list, a piece that playback waits for then goes to a server at once, and a prefetched one 0.8 s after its turn. A first version sent every due piece to a server at once, and made every exchange a repair request. It failed the simulator's `ClientFaultTest` with 10 or 11 direct pieces, against at most 5 before and a limit below 10; longer timeouts alone did not help. Some viewers took several direct pieces in a row; why they got no list was not established.

**Test.** `TrackerOutageTest.smallPiecesArriveAtTheirBitrate` failed without the fix. The script gave 80 Mbit/s, on the first version.
