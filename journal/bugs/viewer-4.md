# viewer-4: playback resumed up to 40 s after the account service

Status: fixed

Found by a model testing the SDK and `watch`. Another found it too (swarm-3).

**Cause.** A backoff of 20 to 40 s ran past the expiry of the pass.

**Fix.** It ends at the expiry. After that it is at most 16 s, from the start of the failed attempt. Expired viewers therefore ask a quarter more often.

**Test.** `RenewalTest.backoffEndsAtTheExpiry` failed without the fix. In the script, none of 16 viewers was late.
