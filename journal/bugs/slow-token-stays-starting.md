# slow-token-stays-starting: a page stayed in `starting` after a first token that took over 20 s

Status: fixed

Found by a model testing the login in browsers, with a token after 25 s. A page that waited for `active` before it loaded its player never played. It came with the fix of [slow-first-token](slow-first-token.md), before which such a user was refused.

**Cause.** The grant took the wait for a suspension, and interrupted the session. One that had never opened was restarted only by a player's request.

**Fix.** An interrupted first start is repeated after 1 s.

**Test.** `web/test/takeover.test.js`, "opens without a player's request".
