# control-3: one flipped bit in `control-table.gz` dropped a write

Status: fixed

Found by a model testing the control group. After a bit flipped in the header of an appended member, the tracker started without a warning, was ready, and located a withdrawn title.

**Cause.** Members were found by searching for their header. The damaged one became trailing bytes of its predecessor, which `GZIPInputStream` ignores, and the next member advanced the revision over the gap.

**Fix.** `GzipMembers` reads the members in sequence, and checks each trailer. Loading stops at the first damage, and the rest is fetched. The format is unchanged. A gap that an earlier release has already rewritten into a whole table cannot be detected; empty that tracker's disk.

**Test.** `TableFileTest.flippedBitInAnAppendNeverLeavesAGap` flips every bit of two appends, and fails with the earlier reader. Its reproduction held in 3 of 3 runs.
