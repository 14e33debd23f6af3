# W2: needs without a reply counted as explicit overload

Status: fixed

Found by a model comparing the checks with their history. Every acknowledgement carries a time to return, so a cut of all trackers scored almost 99% "explicit", and the strict assertion skipped the first 50 s.

**Fixed: the weakened checks.** `benchmark-overload` judges replies within 3 s, and `OverloadTest.membersAtThreeTimesCapacityAreAnsweredFromTheStart` asserts them from second 0. The system misses both; that is [K26](K26.md).

**Fixed: a cut scored as explicit.** One client's history is the same whether a cut or a packet limit dropped its exchange, so the checker was thought unable to tell them apart. The histories of all clients differ:
a shard under a limit answers others. A need now counts as postponed only if its shard answered any client in the next two seconds. A cut of only some clients still looks like a limit.

**Tests.** `OverloadTest.needsDuringACutOfAllTrackersCountAsUnanswered` was an expected failure. `AnswerCheckerTest.needIsUnansweredIfItsShardAnswersNobody` has the rule.
