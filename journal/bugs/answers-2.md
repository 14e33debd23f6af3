# answers-2: a new stream of keep-alives ended polling

Status: fixed

Found by a model testing maps and operator commands. A polled upstream added a stream that delivered nothing, and `map show` said "streaming" beside stale maps. It is the third trigger of [alto-8](alto-8.md).

**Cause.** The first stream resumed from the polled tags, so its silence looked like an absence of changes.

**Fix.** After a poll, the follower asks a stream for full maps. That state was not stored at first, which left [log-2](log-2.md).

The finder then showed a likelier trigger, which that fix missed: a reopened stream of maps without tags. A substream without a quoted tag now counts as incomplete until its first update.

**Tests.** `MapFollowTest.pollingContinuesIfANewStreamDeliversOnlyKeepAlives` and `UpdateStreamTest.streamOwesTheMapsWhoseTagsWereNotQuoted` failed before the fix.
