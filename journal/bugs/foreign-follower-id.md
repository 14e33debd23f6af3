# foreign-follower-id: one server could confirm a withdrawal for another

Status: fixed

Found by a model testing the login. After a poll with server 2's credential and server 1's id, `status` no longer named server 1, which still delivered the title.

**Cause.** The follower id of a poll was never compared with its credential.

**Fix.** In polls and in reports of diverged records, a server's credential allows only its own id, and an account service's no server's.

**Tests.** `FollowerConfirmationTest.credentialCannotPollForAnotherServer`, `access/server_confirms_withdrawal_for_another`.
