# slow-first-token: a page refuses a valid user whose first token takes over 5 s

Status: fixed

Found by a model testing the login in browsers. With a `getToken` that takes 6 s, the player gets a fatal 401, also with `url`. Release 0.4.0 does the same without `url`, the only case that was run with it.

**Cause.** `AccountClient.updateToken` waits 5 s and then keeps the previous token. At the start there is none, and the late result is discarded, so both attempts go without a token. The SDK's `LoginTokens` waits 10 minutes for its first one.

**Fix.** A page waits as long for its first token, and keeps a later one that comes late for its next request.

**Cost.** A first call that never settles delays the start by 10 minutes, where a second call used to follow after 5 s. With `url`, the player loads from there meanwhile, also for a user who will be refused.

**Tests.** `web/test/access.test.js`, "waits for a first token", and `system-tests/browser/slow_first_token_refuses_user.py`.
