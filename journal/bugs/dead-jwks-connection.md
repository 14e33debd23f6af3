# dead-jwks-connection: one silent connection looked like an outage of the identity provider

Status: fixed

Found by a model testing the login. After a firewall dropped one HTTP/2 connection, a removed key kept working for 16 minutes, and expired tokens renewed.

**Cause.** A timeout cancels only its stream, so every retry used the same pooled connection.

**Fix.** Each fetch has its own client and connection.

**Cost.** One TLS handshake for each fetch, normally one a minute.

**Tests.** `JwksTest.eachFetchOpensAConnection`, `access/dead_jwks_connection_is_reused`.
