# forced-recovery-loss: `node recover` loses what only the lost trackers had

Status: open

Found by a model reading [K3](K3.md). A write is acknowledged once two of three replicas have it. If those two are destroyed, no copy is left, so no fix is possible. Waiting for all three would stop writes at each failure, and still lose them with three disks.
The lost entries may include leases, so a source can get more than its slots until those expire, within 30 s.

**Changed.** The command's help named only reports as lost. It now names admin writes and map pushes too, and the result says to repeat them. A lost `peers off` [returns through the followers](lost-policy.md).

**Test.** The expected failure `RecoveryTest.forcedRecoveryKeepsEntriesThatOnlyLostMembersHad`.
