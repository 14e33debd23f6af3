# unreported-withdrawal: a withdrawal was confirmed without a follower that had just started

Status: fixed

**Seen twice in runs of all checks.** `DivergedCatalogueTest` withdraws `film` with `--wait=60`, which printed no warning, and restores an earlier backup. The trackers then never listed `film` as diverged.
In the second run, a stopped server and account service were not named for a withdrawal that they lacked.

**Cause.** A tracker answered a follower's first poll at once, and stored the follower up to 200 ms later. In between, `withdraw-title` found nobody to wait for.
So no follower had the withdrawal when the restore lost it, and a tracker that stopped in that time forgot the follower.

**Fix.** A tracker stores a new follower before it reads the answer to its first poll. A withdrawal then either is in that answer, or finds the follower on every tracker.
Adding only the unsaved polls to the list would have passed the test, but not with a follower that polls another tracker.
Without a control leader, or after 3 s, the poll is answered anyway, and only that tracker names the follower until it is stored.

**Test.** `DivergedCatalogueTest.followerIsNamedFromItsFirstAnsweredPoll` fails without the fix.
