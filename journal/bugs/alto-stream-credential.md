# alto-stream-credential: an ALTO update stream outlasted its credential

Status: fixed

A model testing security guards suspected it from the code.

**Cause.** The credential was checked only when the stream opened, so neither its expiry nor its key's removal ended the stream.

**Fix.** It is checked before each event and keep-alive, at least every 15 s. The first version would have ended every Digest stream after 5 minutes, when its nonce became stale; a nonce now counts only at the start of a response.

**Test.** `MapFollowTest.updateStreamEndsWithItsCredential`.

The test fails when the fix's deciding line is removed.
