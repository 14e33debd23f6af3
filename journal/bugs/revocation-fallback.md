# revocation-fallback: revocations had one path, and withdrawals four

Status: fixed

Found by a model testing the login. A server with an expired credential learned of a withdrawal in seconds, and went on serving a revoked user. So did a server that reached only datagram ports, and an account service that reached only servers.

**Cause.** Revocations came only with their own poll, which needs the admin API and a valid credential.

**Fix.** They now travel as title states on every path of a withdrawal: see [revocation-paths.md](../revocation-paths.md).

**Cost.** A server that cannot poll sends one more datagram a second. `access.keys` can list the hashes of revoked subjects.

**Tests.** `RevocationPathsTest`, `RevocationCopyTest`, `access/server_with_expired_credential_serves_revoked_user`.
