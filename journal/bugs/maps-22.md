# maps-22: a new PID collapsed a pinned split

Status: fixed

Found by a model testing maps and ALTO. After a push that added a distant PID, six partitions held 24, 16, 8 and no PIDs.

**Cause.** A split's boundaries are locality keys, and were kept when the codes were derived afresh.

**Fix.** The control table keeps a sample of 64 codes. When a map changes one of them, replaces most sampled PIDs or doubles the PID count, the control leader divides every split title evenly over its shards again.

**Rejected.** A hash of all codes changes with every added PID, and would move viewers needlessly. Looking for empty partitions misses one that has nearly everyone.

**Cost.** A split that followed the viewers' load becomes even by PIDs.

**Test.** `MapWriteTest.splitIsDividedAgainAfterNewLocalityCodes`.

The test fails when the fix's deciding line is removed, and the reproduction exits with 0.
