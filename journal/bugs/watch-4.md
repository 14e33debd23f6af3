# watch-4: a disk without free inodes ended caching at the next title

Status: fixed

Found by a model testing `watch` on small disks. Nothing was cached or shared for the rest of the run, while 30 old pieces stayed. Playback was correct.

**Cause.** Since [cache-4](cache-4.md), failures lower the limit only once. That frees two inodes, and a new title needs three.

**Fix.** A title without a stored piece may lower it a second time, a minute later.

**Cost.** A lasting write error can evict four pieces, not two.

**Test.** `CacheWriterTest.writeErrorsOfANewTitleLowerTheLimitTwice` fails without the fix.
