# catalog-5: swapping the directory of a credential changes the TLS key at the next start

Status: fixed

Found by a model testing publishing and servers. Without `STATE_DIRECTORY`, that directory holds the seed of [guards-4](guards-4.md). After a restart during a tracker outage, viewers refused the server.

**Cause.** The seed was written only at the first start.

**Fix.** A running server writes it again within 2 s if the directory was replaced. A seed that was only deleted stays so, since that is how an operator changes the key.

**Limit.** By reading, the stored withdrawals and an account service's copies reach the new directory only at their next change.

**Test.** `TlsSeedTest.seedFollowsAReplacedDirectoryWithoutABackup` fails without the fix.
