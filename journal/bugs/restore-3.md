# restore-3: a `publish` that waits during `node recover` reuses a title id

Status: fixed

**Found** by a model testing backup and restore. `film` was published while one tracker was cut off, and the other two were then lost. A `publish` that was waiting for the control group got the id of `film`,
whose record the server then discarded.

**Cause.** The forced group accepted writes before the recovery had started the new epoch, which is what makes new ids skip a block.

**Fix.** A forced leader starts the epoch in its opening transaction, before it accepts any write ([restore-1](restore-1.md)). That transaction writes the key that every admin write reads, so one from before it cannot commit.
`RegistrationHold` delays registrations until servers have returned the lost records. With the first of these alone, the reproduction still failed in its one run.

**Tests.** `TermOpeningTest.onlyForcedLeaderStartsEpochWithoutBetterCopy` fails if the opening starts no epoch; `GuardedWriteTest.registrationFromBeforeARecoveryTakesNoId` covers the waiting write.
The reproduction passes in 2 of 2 runs, and in 1 with an unsealed file.
