# alto-8: a stream of keep-alives was never replaced by polling

Status: fixed

Found by a model testing maps and their connectors. It is another trigger of [silent-upstream-stream](silent-upstream-stream.md), whose fix waited for the stream to end.

**Fix.** A stream ends once the follower has waited for a matching pair for the poll interval, at most 30 s. The polled maps are stored with a mark, so that the next stream must send them in full. Without it, a resumed stream that delivers nothing looks like one without changes.

**Cost.** When the stream works again, one version has the same content as its predecessor.

**Test.** `MapFollowTest.serverWhoseStreamDeliversOnlyKeepAlivesIsPolled` failed before the fix.
