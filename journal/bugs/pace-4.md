# pace-4: without trackers, readers of small pieces stayed on one slot

Status: fixed

Found by a model testing the earlier turns of [K29](K29.md), which caused it. With pieces of 64 KiB and a server 220 to 270 ms away, 7 of 12 readers waited for 23 to 35% of the time.

**Cause,** inferred from events. A transfer that ends before its first check shows no round trip, so the earlier turns came and went. Transfers then overlapped by half, and a second slot seemed to gain too little.

**Fix.** The change is undone for pieces that last under 2 s. The six readers then waited for 4 to 14% of the time (one run).

**Test.** `TrackerOutageTest.shortPiecesOfADistantServerAreNotRequestedEarly` failed without the fix. Only the reproduction shows the lost slot.
