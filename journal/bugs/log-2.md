# log-2: a new control leader trusted a new stream of keep-alives

Status: fixed

Found by a model that tried to break [answers-2](answers-2.md). A polled upstream added such a stream while the leader restarted. The maps stayed stale, and `map show` said "streaming".

**Cause.** Only the old leader's memory said that the stored tags came from a poll. I had accepted that to save a map version, and had not listed it as a known issue.

**Fix.** Polled maps carry the mark that already makes the next stream send full maps. Asking for full maps at every change of leader was rejected: it downloads them from every working stream too.

**Cost.** Each polled source gets one more version at the upgrade, and one when a stream takes over.

**Test.** `MapFollowTest.pollingContinuesIfANewLeaderFindsAStreamOfKeepAlives` fails without the fix. Its first version did not, because its maps had no tags.
