# watch-3: the gateway paced segments below the bitrate on a long path

Status: fixed

Found by a model testing `watch`. With pieces of 256 KiB, a round trip of 250 ms and no rate limit, a 6 Mbit/s HLS title was delivered at 5.2 Mbit/s for good. ec8b68cd did the same.

**Cause.** The downlink's rate included each transfer's wait for its first byte. The gateway paced segments at that rate, so the reader never waited, no second slot was tried, and the estimate confirmed itself.

**Fix.** The limit is at least the rate at which the bodies of the last two pieces arrived. The four viewers then got 21 to 27 Mbit/s. Scheduling still uses the old estimate.

**Cost.** Behind a shaper whose burst is about as large as a piece, the limit is too high, and a player may choose too high a rendition: on 2 Mbit/s, pieces of 32 KiB were no longer paced with a burst of 64 kB. Pieces of 16 KiB or less keep the old limit ([pace-1](pace-1.md)).

**Tests.** In `SlowPathTest`, `roundTripOfSmallPiecesIsNoLimitOfTheDownlink` and `limitOfASlowDownlinkExcludesTheRoundTrip` failed without the fix.
