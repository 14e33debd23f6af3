# cache-3: a small disk stops prefetching for two readers

Status: open

Found by a model that tried to break the cache's fixes. With room for 4 to 6 pieces, readers of audio and video wait 1.1 to 1.8 s for each piece. With less or more room they do not.

**Cause.** The cache then has 2 to 4 pieces, and two readers need 5 to prefetch. Memory is used only below 2 ([player-6](player-6.md)).

**Not tried.** A higher threshold would stop such viewers from caching and sharing also with one reader. Choosing by the number of readers needs a change between disk and memory during playback, for which no time was left.

**Test.** `CacheWriterTest.smallDiskOrMemoryKeepsTheCurrentAndNextPiecesOfTwoReaders` is an expected failure.
