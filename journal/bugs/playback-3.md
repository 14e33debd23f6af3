# playback-3: with a read timeout below 4 s, no stall counted as late

Status: fixed

Found by a model testing the fixes of playback. Readers waited 12 s with repeated reads of 2 s, and 8 of 8 viewers reported no late piece.

**Cause.** Each timeout abandoned the job, and the next read began a new wait.

**Fix.** `UsageCounter` joins a read to the previous wait for that piece if it follows within 1 s. The joined wait counts once; with a timeout above 4 s, each read used to count. Scheduling is unchanged.

**Test.** All three cases of `SlowPathTest.stallIsOneLatePieceWhateverTheReadTimeout` failed without the fix.
