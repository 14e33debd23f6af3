# answers-1: an upstream with an invalid stream was never polled

Status: fixed

Found by a model testing maps and operator commands. The stream sent costs for an earlier network map, or an unknown event, while both maps were valid by GET. They stayed stale.

**Cause.** The fallback of [alto-8](alto-8.md) caught only I/O errors.

**Fix.** It also polls if a stream of full maps is invalid before its first pair. I first meant to poll after any invalid event, but that would publish the same content as a new version after one bad patch.

**Test.** `MapFollowTest.serverWhoseStreamIsInvalidIsPolled` failed before the fix.
