# trace-3: one failed link makes `shard grow` fail

Status: fixed

**Found** by a model that checked a record of requests against the promises. The first tracker in the list could not reach one other. It answered 400, "only trackers [1, 2] are active and running", so the command tried no other.

**Cause.** A refusal that follows from one tracker's poll was reported as bad input.

**Fix.** It is 503 if the request would be valid with all active members. Two siblings: `node recover` also answered 400 if a node did not answer, and now answers 503.

**Test.** `ShardAdditionTest.refusalBecauseOfUnreachableNodeLetsAnotherTrackerTry` fails without the fix. The reproduction passes. `ControlFailureTest.catalogueSurvivesCrashesAndForcedRecovery` and `MembershipFaultTest.recoveryNeedsEveryCopyThatIsNotLostAndRaisesMapVersion` check the siblings, and fail with 400.
