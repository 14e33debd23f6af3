# pass-exhausts-ids: a server's keys stop all publications for good

Status: fixed

Found by a model [testing the fixes](../testing-history-fixes.md) of [reused-id-holdings](reused-id-holdings.md), which caused it. One heartbeat had a pass for id 1,048,575, signed with `access.keys`. Every later registration failed with "the catalogue has used every title id".

**Cause.** An authentic pass reserved every id up to its own. Until then only a record with a tracker's signature did, but every server can sign a pass. No command lowers the next id, and later backups have it too.

**Fix.** A pass reserves only an id in the lower half. After the gap that follows, at least 458,000 ids remain. A limit relative to the next id was rejected, since a server could repeat the step.

**Cost.** A cluster whose ids have passed 524,287, which takes about seven restores, is protected only by its followers' records and the gaps, as in release 0.4.0.

**Tests.** `UsedTitleIdTest.passCannotExhaustTheTitleIds` and `restore/access_keys_exhaust_title_ids`.
