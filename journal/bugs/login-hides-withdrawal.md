# login-hides-withdrawal: a page with an expired token plays a withdrawn title

Status: fixed

Without a gateway, the page played on until its pass expired, although it reached an account service that knew of the withdrawal. A model testing the browser package found it.

**Cause.** Once the credential was due, each renewal ended at that request's failure, and never asked for the descriptor. A 429 or a 503 did the same.

**Fix.** After a failed renewal of the credential, the page asks for the descriptor with the current one, as the SDK does. During such failures it sends two requests for each attempt.

**Tests.** `web/test/access.test.js`, `system-tests/browser/expired_token_hides_withdrawal.py`.
