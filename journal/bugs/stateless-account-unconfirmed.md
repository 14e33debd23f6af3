# stateless-account-unconfirmed: an account service with a read-only state directory never confirmed

Status: fixed

Found by a model [testing the fixes of access](../testing-access-fixes.md); new since release 0.4.0. The manual allows that directory, which by default is that of the keys. Every `withdraw-title` and `subject revoke` waited its full time and named the service.

**Cause.** A follower [confirms only what it has stored](unstored-confirmation.md). This one stores no title either, so after a restart it grants nothing until a tracker answers.

**Fix.** A service that starts with an unwritable directory, and has no files there, stores nothing and confirms from memory. One with earlier files stays named, since a restart would read them.

**Cost.** A directory that becomes writable is used only after a restart.

**Tests.** `StateFilesTest`, `access/stateless_account_service_confirms`.
