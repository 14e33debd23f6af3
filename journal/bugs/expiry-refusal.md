# expiry-refusal: a pass that expired in an outage disabled the fallback

Status: fixed

Found by a model testing the browser package. One page of four got a fatal 403 in place of `url`, and three with a seek in the pass's last second. 92c502a9 did not keep a server's refusal beyond the session.

**Cause.** Expiries are rounded down to seconds, but the page counted the whole validity from its request. It took the server's 403 for a refusal of the user.

**Fix.** The page stops using a pass 3 s early, which also covers a request's transit.

**Tests.** `web/test/takeover.test.js`, "is given up for url", and `browser/expired_pass_disables_fallback`.
