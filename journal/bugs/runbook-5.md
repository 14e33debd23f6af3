# runbook-5: a replaced title expires while its successor's only server is dead

Status: fixed

Found by a model that followed the runbook. That server was killed 60 s before the retention ended, and the name's only playable file was deleted.

**Cause.** The deletion waited for the successor's location to name a server, and locations include silent servers.

**Fix.** That of [decayed-successor](decayed-successor.md): a deletion needs a confirmation that a running server has sent within 5 s.

**Test.** `ServerOperationTest.replacedTitleOutlastsASuccessorThatDecayedUnderItsSeal` shows that a location alone deletes nothing. `ReusedNameTest.replacedTitleOutlastsASuccessorWhoseOnlyServerHasDied` stops the server without notice, and fails if no confirmation is required. The reproduction passes.
