# catalogue-14: while a server restarts, a name goes back to the title that it replaced

Status: fixed

Found by a model testing publishing and the title lifecycle. While the only server with the successor restarted, 1,750 of 2,977 descriptors named the replaced title.

**Cause.** The fallback applied whenever the successor had no listed server, not only before its first.

**Fix.** A tracker that locates a successor with a server remembers that, and stores `titles/served/ID` in the control table within a second. The fallback ends with either. The write is in the background, because locations must not need the control group. Account services never lower a name's id either ([catalogue-4](catalogue-4.md)).

**Cost.** During such a restart the name gets 503 or a cached descriptor.

**Test.** `TitleLifecycleTest.nameNeverReturnsToAReplacedTitle` fails without the fix. On real processes, 0 of 3,285 descriptors named the replaced title.

## Without a control quorum

The mark then reached no other tracker, which still fell back. Now a tracker asks the others before it does, and waits at most 200 ms. Test: `catalogue/name_returns_without_control_quorum`.

If the tracker that located the successor is unreachable too, and so is the successor's server, nothing within reach differs from a successor that never arrived. Refusing the name then would break the promise that a reachable server's title plays.
