# writes-6: an abandoned first push of a feed was published after a revert

Status: fixed

Found by a model that tried to break the write guards.

**Cause.** A revert claimed only the sources in its base or target, although it decides about all.

**Fix.** A revert has its own subject, which every write to a source checks, and it checks all sources in turn.

**Test.** `MapWriteTest.lateRequestForANewSourceDoesNotFollowARevert` fails without the check. The reproduction held in one run.
