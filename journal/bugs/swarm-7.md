# swarm-7: three slow servers hid a fast one

Status: fixed

Found by a model testing transfers between viewers and servers. The first piece took 17 s.

**Cause.** After two slow sources, the viewer blamed its own link.

**Fix.** It goes on [comparing](swarm-6.md) servers, first those that have not been slow.

**Test.** `SlowPathTest.slowServersDoNotHideAFastOne` failed without the fix.

**A regression with [blocks](../blocks.md).** Reads took 3.7 to 4.2 s of the 4 allowed. A comparison's blocks are verified and read as they arrive, so the reader was soon 1.5 MB ahead of the slow transfer. `ReaderQueue` took that for a seek, and cancelled both requests just before the fast one would have won.
The job's progress now includes its hedge's verified blocks, and the three reads took 2.6 to 3.2 s (one run). `BlockFetchTest.readerAheadOfASlowTransferKeepsTheComparisonThatSuppliesIt` failed without that.
