# unsupported-jwk: an unparsable key or an empty JWKS kept removed keys valid

Status: fixed

Found by a model reviewing the code, and reproduced by one testing the login. A removed key kept signing users in, and a new one got 503.

**Cause.** Nimbus refuses a whole set for one key on an unknown curve. That error, and an empty set, counted as an outage.

**Fix.** Keys are parsed one by one, and unusable ones are skipped, as RFC 7517 asks. An empty set is an answer, and removes every key.

**Cost.** A provider that serves an empty set by mistake stops logins until it is corrected. Open titles play on with their passes.

**Tests.** `JwksTest.unparsableKeyIsIgnored` and `emptySetRemovesEveryKey`, `access/unsupported_jwk_keeps_removed_key`, `access/empty_jwks_keeps_removed_key`.
