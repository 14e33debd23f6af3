# alto-5: a nested address range lost its AS

Status: fixed

Found by a model testing maps and their connectors. It happened only if the inner range equalled one of the prefixes that cover the outer one.

**Cause.** That prefix counted as repeated, and kept its first origin.

**Fix.** The smaller range takes a shared prefix, in either order.

**Test.** `PrefixImporterTest.nestedRangeKeepsItsOriginInEitherOrder` failed before the fix.
