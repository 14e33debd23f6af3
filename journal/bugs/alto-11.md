# alto-11: in a rolling upgrade, a resumed follower overwrote an acknowledged push

Status: fixed

Found by a model testing maps and their connectors. An upgraded tracker was paused while `follow --stop` and a push went through trackers of ec8b68cd. In 2 of 9 pauses it then published what it had received.

**Cause.** The fix of [maps-2](maps-2.md) replaced the check of the subscription by a session, which earlier releases do not end.

**Fix.** A follower also needs its subscription to be unchanged, and the source to be as it last saw it.

**Test.** `MapFollowTest.followerCannotOverwriteAPushIfItsSessionWasNotEnded` fails without the two checks.
