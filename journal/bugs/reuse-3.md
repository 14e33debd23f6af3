# reuse-3: a viewer of a renumbered title's original id ignores its withdrawal

Status: open

Found by a model that tried to break the renumbering of [K7](K7.md). The viewer still delivered the title after 70 s.

**Cause.** That id names another title, which is available. A descriptor for the name and that id gets 404, not 410.

**Failed attempt.** Trackers answered 410 there if the name's title was withdrawn. The reproduction still failed, so I removed that. Probably the viewer asks for no descriptor while its shard accepts the id.

**Test.** `ReusedNameTest.withdrawalCoversTheOriginalIdOfARenumberedTitle` is an expected failure. It checks only the trackers' answer, which the attempt showed to be insufficient.
