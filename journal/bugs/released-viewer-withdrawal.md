# released-viewer-withdrawal: a viewer of release 0.4.0 with an invalid token missed a withdrawal

Status: open

Found by a model [testing the fixes of access](../testing-access-fixes.md); a cost of [withdrawn-name-leak](withdrawn-name-leak.md). The viewer reached only the account service and the origin, and its token was no longer verifiable. It still played 80 s after the withdrawal. An account service of 0.4.0 stopped it.

**Cause.** After a failed login, a 410 needs proof of an earlier grant, and that viewer sends no `digest`.

**Fix.** The account service remembers its latest 2 to 4 million grants, by peer id and content, in two Bloom filters. An entry is a proof too.

A 410 by id alone, without a name, would need no memory. It was rejected because it tells any signed-in user which ids are withdrawn, although trackers tell that too.

**Open.** A process that has not granted the viewer its title, for example after a restart, cannot tell that renewal from a guess. Such a viewer stops when its pass expires, within an hour.

**Cost.** Up to 10 MB of heap with a login, and a filter update for each descriptor, which was not measured. A caller who guesses both the name and the id of a withdrawn title has that confirmed for 2 of 10,000 peer ids.

**Tests.** `FailedLoginTest.renewalWithoutADigestShowsAWithdrawalToTheGrantedViewer`, `access/released_viewer_stops_without_login`. `RevocationLimitsTest.renewalWithoutADigestShowsAWithdrawalAfterARestart` is an expected failure.
