# records-8: a hung sync keeps a server from learning of withdrawals

Status: fixed

Found by a model that tried to break the fixes of restores and withdrawals. A server's syncs hung while its reads worked. It still served the third of three withdrawn titles after 64 s.

**Cause.** The threads that poll the catalogue and query the datagram ports also wrote their results to disk.

**Fix.** `StoredCopy` writes on a thread of its own. That also covers account services.

**Test.** `WithdrawalFallbackTest.blockedWriteDelaysNoWithdrawal` covers the second thread.
