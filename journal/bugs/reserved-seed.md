# reserved-seed: a seed joins a leftover tracker during `cluster init`

Status: fixed

Found by a model reading [the design of the founding](../explicit-founding.md). Between its reservation and its first fetch, a seed took a leftover tracker's table, so the new control group never formed. A test with that order reproduced it.

**Fix.** A reservation carries the founding's id. For 30 s, the seed takes only a table of a founding that has reserved it. The timeout answers the earlier objection that an abandoned founding would exclude the seed for good.

**Second fix.** That left a seed that restarts, or that cannot reach the founding tracker for 30 s. The reservation is now a file beside the control table, and has no timeout. Every 5 s, the seed asks the founding tracker whether it has abandoned the founding, which only that one knows.

**Cost.** If that tracker is gone for good, the seed joins no other cluster until it is emptied or takes part in another `cluster init`. Its log says so.

**Tests.** `SeedsTest`: `restartedSeedTakesNoLeftoverTable` was the expected failure, and `reservationEndsOnceItsFounderHasAbandonedIt` is new.
