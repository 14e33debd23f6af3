# records-3: a server that learns of an undo by datagram does not report the title

Status: fixed

Found by a model that tried to break the fix of [peers-3](peers-3.md). 65 s after the undo, the server served earlier passes, but new viewers got "no server has reported this title".

**Cause.** The report read only the catalogue.

**Fix.** It uses the check that admits requests.

**Test.** `WithdrawalFallbackTest.titleIsReportedAfterAnUndoThatTheCatalogueLacks`.
