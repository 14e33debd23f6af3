# catalog-13: an undo removed a title's cached servers

Status: fixed

Found by a model testing the catalogue. The title's only server had reached no shard for 330 s. After a withdrawal and its undo, or an undo alone, descriptors got 503 although the server served the title.

**Cause.** The account service dropped the cached servers at a withdrawal or a new record version, and only a server's report brought them back.

**Fix.** It retains them until the title is deleted, and uses them again if the trackers name no server for 7 s after the undo. By then servers have learned of the undo.

**Cost.** The retained servers are only in memory, so a service that restarts during the withdrawal still needs a server's report.

**Test.** `LocationOutageTest.unreportedServersReturnAfterAnUndo` failed without the fix.
