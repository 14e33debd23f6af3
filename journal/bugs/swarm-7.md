# swarm-7: three slow servers hid a fast one

Status: fixed

Found by a model testing transfers between viewers and servers. The first piece took 17 s.

**Cause.** After two slow sources, the viewer blamed its own link.

**Fix.** It goes on [comparing](swarm-6.md) servers, first those that have not been slow.

**Test.** `SlowPathTest.slowServersDoNotHideAFastOne` failed without the fix.
