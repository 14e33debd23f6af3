# alto-12: slow downloads crashed a tracker whose map has feeds

Status: fixed

Found by a model testing maps and their connectors. With 6,000 PIDs, 12 feeds, a 2 GB heap and nine slow downloads, the tenth patch ended in `OutOfMemoryError`.

**Cause.** The limits of [maps-1](maps-1.md) and [maps-18](maps-18.md) counted versions, each by itself. With feeds a version has two matrices, and `diff` was not counted at all.

**Fix.** Exports, `diff` and ALTO clients share one budget of matrices, derived from the heap. Beyond it, a second export or `diff` gets 503, and the clients of the oldest version are disconnected.

**Cost.** At that size and heap, with feeds, clients can hold two versions instead of four.

**Test.** `PinnedVersionsTest` fails if the budget is unlimited.
