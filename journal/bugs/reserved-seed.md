# reserved-seed: a seed joins a leftover tracker during `cluster init`

Status: open

Found by a model reading [the design of the founding](../explicit-founding.md). Between its reservation and its first fetch, a seed took a leftover tracker's table, so the new control group never formed. A test with that order reproduced it.

**Fix.** A reservation carries the founding's id. For 30 s, the seed takes only a table of a founding that has reserved it. The timeout answers the earlier objection that an abandoned founding would exclude the seed for good.

**What remains.** A seed that restarts in that moment, or cannot reach the founding tracker for 30 s, may still join the leftover. It cannot tell an abandoned founding from a committed one. Nothing is acknowledged, and `cluster init` fails; stop the leftover and empty that seed.

**Test.** `SeedsTest.reservedSeedTakesNoLeftoverTable`. `restartedSeedTakesNoLeftoverTable` is the expected failure.
