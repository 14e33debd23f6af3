# merge-3: a registration aborts an interrupted merge

Status: fixed

**Found** by a model testing the merge of [control-1](control-1.md). Other content was registered under a name that had not been copied yet, and the copying trackers restarted. 1,001 of 20,000 titles remained.

**Cause.** The repeated merge checked again for conflicts, and refused for good.

**Fix.** A merge's first transaction checks for conflicts, reserves the second founding's ids and records the start. From then on, the later publication of a name wins.

**Test.** `SecondFoundingTest.registrationDuringMergeDoesNotAbortIt`.
