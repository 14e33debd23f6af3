# reused-push-id: a map push with old headers and another body has no effect

Status: fixed

Found by a model [testing founding and upgrade](../testing-founding-and-upgrade.md). A push that reused both headers of one that was over eight pushes old got that push's result.

**Cause.** The results of 4,096 pushes are kept, but only the last eight claims of a source had a checksum of the body.

**Fix.** Each result has the checksum too, and another body gets status 409. That now also applies to a reused `request_id` parameter.

**Cost.** One more small key for each push. Results that an earlier release stored have no checksum.

**Test.** `MapReplicationTest.oldRequestIdWithAnotherBodyIsRefused`.
