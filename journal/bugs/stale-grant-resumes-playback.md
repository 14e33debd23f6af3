# stale-grant-resumes-playback: a stale grant overrules a current tracker's refusal

Status: fixed

With the account service cut off from the trackers, each retry of the player opened a session that delivered cached segments until the tracker refused it again. A model testing the browser package found it.

**Cause.** Any grant cleared the refusal.

**Fix.** Only a grant without `Sowatch-Stale` does, and the page asks for none in the 11 s that a service needs to notice that it is stale. A 410 is kept in `localStorage`, since a page that creates a new instance after each error would otherwise play the same way.
Comparing `state_version` was rejected: a tracker's refusal has no version, and a higher one than the page's may still predate the withdrawal.
The cost: after an undo, a browser that saw the withdrawal neither plays nor bypasses that title until it reaches a current account service.

**Tests.** `web/test/access.test.js`, `system-tests/browser/stale_grant_overrules_withdrawal.py`.
