# viewer-15: closing a channel did not end a read that waited for a pass

Status: fixed

Found by a model testing the SDK and `watch`. The read ended 55 s later.

**Cause.** The wait for the grant did not know its channel.

**Fix.** It checks the channel every 100 ms.

**Test.** `RenewalTest.closingAChannelEndsAReadThatWaitsForTheGrant` failed without the fix. In the script the read ended after 83 ms.
