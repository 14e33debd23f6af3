# maps-1: adding one PID crashed a tracker with open update streams

Status: fixed

Found by a model testing maps and ALTO. With 6,000 PIDs, a 2 GB heap and 16 streams, a patch that added a PID ended the process with `OutOfMemoryError`.

**Cause.** Each stream built its own `MapDiff`, which reindexed the old 144 MB matrix into a copy.

**Fix.** `MapDiff` reads old costs through the index mapping. Two siblings went with it: `MapWriter` built a JSON tree of each PID for every response, and the limit of four pinned versions did not count the version that a stream diffs from.

**Rejected.** One shared diff for each pair of versions: slow clients skip different versions, so there can still be 16 pairs.

**Cost.** One more array lookup for each compared cost; not measured.

**Test.** `MapDiffTest` bounds the bytes that a diff allocates, and failed before the fix.
