# dead-jwks-connection: one silent connection looked like an outage of the identity provider

Status: fixed

Found by a model testing the login. After a firewall dropped one HTTP/2 connection, a removed key kept working for 16 minutes, and expired tokens renewed.

**Cause.** A timeout cancels only its stream, so every retry used the same pooled connection.

**Fix.** A client whose request has failed is discarded. If it had been used before, the fetch is repeated at once on a new one, and only that result counts.

**Cost.** A provider that goes silent is noticed after 10 s instead of 5.

**Tests.** `JwksTest.silentConnectionIsNoOutage`, `access/dead_jwks_connection_is_reused`.
