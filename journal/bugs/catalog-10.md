# catalog-10: one hung file stops the hashing of all others

Status: fixed

Found by a model that tried to break the fix of [writes-11](writes-11.md). No other unsealed file was ever reported.

**Cause.** One thread hashes them.

**Fix.** It is replaced once it has been blocked for 4 s. My first version grew that pool to 16 threads at once, which showed when its test passed with the replacement disabled.

**Test.** `HungFileTest.blockedVerificationsDelayLaterOnesOnlyBriefly` fails without the replacement.
