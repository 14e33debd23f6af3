# lost-move: a restore reverts a move to another origin, and nothing reports it

Status: fixed

Found by two models testing origins and the operator's tools. After a restore, the title pointed to its retired origin, while `status` and `catalogue diff` saw nothing.

**Cause.** A move left the record unchanged, so followers had nothing to report.

**Fix.** Origins are [part of the signed record](../signed-origins.md), which has the costs. A lost move is a divergence. Until the decision, an account service that has the move gives viewers its URLs.

**Tests.** `origins/restore_reverts_origin_move`, `origins/restore_reverts_moved_origin`, `OriginRecordTest` and `OriginLocationTest.lostMoveAppliesUntilItIsDiscarded`.
