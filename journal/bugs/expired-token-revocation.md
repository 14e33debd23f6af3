# expired-token-revocation: an expired token hid a revocation

Status: fixed

Found by a model testing the login. A revoked user whose token had expired, and who reached no tracker, played on with the current pass.

**Cause.** The account service rejected the token before it looked at the revocations, and a viewer ignores that 401 while its pass lasts.

**Fix.** Before a descriptor's `login_rejected` or 503, and before a credential's 503, the service checks the credential's peer id against the revocations and answers 403.

**Cost.** A user who only shares a revoked user's hash, and has no valid token, gets 403 until the next credential.

**Tests.** `FailedLoginTest.rejectedTokenDoesNotHideARevocation`, `access/expired_token_hides_revocation`.
