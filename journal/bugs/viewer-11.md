# viewer-11: an idle viewer kept a removed key

Status: fixed

Found by a model testing the SDK and `watch`. 49 of 49 `openTitle` calls failed.

**Cause.** Only the renewal of an open title asked for a new credential after a failure.

**Fix.** After a 401, `openTitle` renews the credential and asks again. Any other failure schedules a renewal, since an application's own client cannot report a 401.

**Test.** `RenewalTest.failureToOpenATitleRenewsTheCredential` failed without the fix. In the script, which covers the 401, the title opened at once.
