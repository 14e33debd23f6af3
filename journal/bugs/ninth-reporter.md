# ninth-reporter: followers that had a lost deletion were named as lacking it

Status: fixed

Found by a model reading the journal. After a restore, `status` named every follower beyond the first eight that had reported a lost deletion, although they enforced it.

**Cause.** A diverged record stores only eight reporters, to bound its size, and that list was the only evidence.

**Fix.** Each poll has the hashes of the follower's stored diverged withdrawals and deletions, and the registry keeps them.

**Cost.** A follower sends the first 32 by name, while `status` asks about the first 10 that need a decision. With more, it can still be named needlessly.

**Tests.** `DivergedCatalogueTest.followerThatHasAReportedDeletionIsNotNamedAfterEightOthers`.
