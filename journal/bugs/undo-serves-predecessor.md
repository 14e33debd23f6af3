# undo-serves-predecessor: after a withdrawal, a replacement and an undo, viewers get the old edition

Status: fixed

Found by a model testing the operator's tools: 28 of 60 descriptors named the edition that had been taken down.

**Cause.** A name stays on a replaced title until its successor has been located with a server. A withdrawn title is never located.

**Fix.** An undo marks the name's current title as served, in its own transaction. Marking only a successor that was registered during the withdrawal would miss one that was withdrawn before its first location.

**Cost.** If a successor's file never arrived, the name is refused after an undo until it is published again.

**Tests.** `catalogue/undo_offers_replaced_edition`, `catalogue/undo_without_server_offers_replaced_edition` and `OriginRecordTest.undoKeepsTheNameOnTheSuccessor`.
