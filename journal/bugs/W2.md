# W2: needs without a reply counted as explicit overload

Status: open

Found by a model comparing the checks with their history. Every acknowledgement carries a time to return, so a cut of all trackers scored almost 99% "explicit", and the strict assertion skipped the first 50 s.

**Verdict.** The earlier strictness is restored: `benchmark-overload` judges replies within 3 s, and `OverloadTest.membersAtThreeTimesCapacityAreAnsweredFromTheStart` asserts them from second 0. The system misses both; that is K26. The report keeps `postponed_share` and `unanswered_share` apart, since the documented guarantee is about the second.
