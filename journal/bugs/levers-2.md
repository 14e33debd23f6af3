# levers-2: `status` without a quorum shows healthy servers as down

Status: fixed

Found by a model testing the operator's levers. With two of three trackers killed, `status` showed every ready server as down, and its titles as without a server.

**Cause.** A sample of no shards counted as evidence that no server is live.

**Fix.** The fleet is then reported as unknown (`is_unknown`). Earlier commands show it as empty.

**Test.** `ControlFailureTest.catalogueSurvivesCrashesAndForcedRecovery` checks the output.
