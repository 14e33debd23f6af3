# unknown-follower: a follower that the control group has never heard is not named

Status: open

Found by a model reading the journal, and reproduced in a test. `withdraw-title`, `subject revoke` and `status` omit an account service that started after the restored backup and has been cut off since. They also omit a new follower that has reached only a tracker without a control leader, until that tracker returns.

**Cause.** No tracker of the majority has had a message from it.

**Fix.** None. The list could be complete only if an unregistered follower granted nothing. A cut-off service cannot tell that a restore has dropped its registration, and a new one has to serve during an outage of the control group. Other followers could store the list and return it, as they do the [policy](../policy-copies.md). That was not built: it would still miss a service that was the only follower, or that no tracker had stored, so the operator could trust the list no more than now. After a restore, compare `status` with your own list of account services.

**Tests.** `RevocationLimitsTest.accountServiceThatTheBackupLacksIsNamed` is an expected failure.
