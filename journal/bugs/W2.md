# W2: needs without a reply counted as explicit overload

Status: open

Found by a model comparing the checks with their history. Every acknowledgement carries a time to return, so a cut of all trackers scored almost 99% "explicit", and the strict assertion skipped the first 50 s.

**Fixed: the weakened checks.** `benchmark-overload` judges replies within 3 s, and `OverloadTest.membersAtThreeTimesCapacityAreAnsweredFromTheStart` asserts them from second 0. The system misses both; that is [K26](K26.md).

**Why `unanswered_share` still misses a cut.** The checker reads only what clients send and receive. An exchange that a cut drops and one that a packet limit drops leave the same history: an acknowledgement with a time to return, and no reply.
The documented guarantee counts the second as an explicit delay, so its measure must count the first too. `postponed_share` reports both, and the strict checks add it.

**Test.** `OverloadTest.needsDuringACutOfAllTrackersCountAsUnanswered` is an expected failure. K26's test does not cover this: it would pass with a better tracker and the same checker.
