# peers-2: a restart forgets a withdrawal that a server learned without the catalogue

Status: fixed

Found by a model that tried to break the fix of [delivery-2](delivery-2.md). The restarted server served the title again: for 4 s with a rejected credential, and until the run ended with a blocked admin port.

**Cause.** Those ids were only in memory, and the first fetch came after the listener had opened.

**Fix.** They are stored in `.withdrawals-ID.gz` until the catalogue is current again, and the first fetch precedes the listener.

**Cost.** One file.

**Limit.** A server that starts without the admin API knows no datagram port, so it reaches no tracker and learns of no further withdrawal.

**Tests.** `WithdrawalFallbackTest.withdrawalSurvivesARestartUntilTheCatalogueIsCurrent` and `ServerOperationTest.serverWithARejectedCredentialRefusesAWithdrawnTitle` fail without the fix.
