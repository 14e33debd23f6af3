# paused-returns: paused followers block the others' returned records

Status: fixed

A lead from reading the fix of [writes-10](writes-10.md), confirmed by a test only. Sixteen followers that stopped within their batches held all of a tracker's permits until the HTTP timeout of 60 s. Others got 503, so a lost withdrawal could return late.

**Fix.** A request loses its permit if its body takes over 10 s. It is still served.

**Cost.** Each 10 s, up to 16 more slow batches can be in memory.

**Test.** `ReturnQueueTest.pausedFollowersDoNotBlockAnothersReturn` fails without the fix.
