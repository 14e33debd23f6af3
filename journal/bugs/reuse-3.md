# reuse-3: a viewer of a renumbered title's original id ignores its withdrawal

Status: fixed

Found by a model that tried to break the renumbering of [K7](K7.md). The viewer still delivered the title after 70 s.

**Cause.** That id names another title, which is available. Its shard's replies therefore confirmed the viewer's pass, and a descriptor for the name and that id got 404, not 410.

**Fix.** While a renumbered title is withdrawn or deleted, replies to a pass for its original id have `is_catalogue_stale`. Viewers then ask the account service within 40 s, by name and id, and the trackers answer 410 for that pair.

**Failed attempt.** The 410 alone, since the viewer never asked.

**Cost.** Meanwhile, each viewer of the title that kept the id asks the account service every 30 to 40 s. Without an account service, a viewer of the original id stops only when its pass expires.

**Test.** `ReusedNameTest.withdrawalCoversTheOriginalIdOfARenumberedTitle` reads through a viewer, and fails without the flag.

**Cause removed.** Titles are no longer renumbered, and a pass [names its content](../pass-binding.md), so the replies for another title under the id no longer confirm it. Until the operator decides, a server enforces the withdrawal on the file with that digest, and not on the id. `DivergedRecordsTest.withdrawalUnderAReusedIdStopsOnlyItsOwnContent` fails if the follower drops the lost record.
