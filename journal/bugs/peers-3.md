# peers-3: a server with a rejected credential misses an undo

Status: fixed

Found by a model that tried to break the fix of [delivery-2](delivery-2.md). The title was withdrawn before the credential was rejected. 65 s after `--undo`, the server still answered 410.

**Cause.** The fetched ids could only add to the stored catalogue's withdrawals.

**Fix.** The server names the versions of its latest 100 withdrawals, and drops those for which the tracker has a later, available record. Absence from the list would not do, since a restore can lose a withdrawal.

**Cost.** One query parameter.

**Sibling.** A server that reached only the datagram port missed the undo too, until the pages of [delivery-2](delivery-2.md) gave it versions. Test: `WithdrawalFallbackTest.onlyALaterVersionUndoesAWithdrawalFromTheCatalogue`.

**Tests.** `ServerOperationTest.serverWithARejectedCredentialLearnsOfAnUndo` fails without the fix. `AdminApiTest.lostWithdrawalIsNotReportedAsUndone` covers the lost record.
