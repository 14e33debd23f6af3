# reuse-3: a viewer of a renumbered title's original id ignores its withdrawal

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md). It still delivered the title after 70 s.

**Cause.** That id names another title, so the trackers answered 404.

**Fix.** They answer 410 if the name's title is withdrawn or deleted.

**Test.** `ReusedNameTest.titleWhoseIdEmptyTrackersHaveReusedReturnsWithItsServer` checks that answer.
