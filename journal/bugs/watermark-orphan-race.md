# watermark-orphan-race: another tracker's start deleted the directory that one was opening

Status: fixed

`RandomFaultTest.restartBesideDeadVoterLosesNoAcknowledgedEntry` failed in one of three full runs: a replica with an intact disk waited for the dead voter. Its log said that its `lock` file in shared memory could not be created.

**Cause** (from that message and the code). While a data directory is being restored, its link dangles. Another process of the same user took it for an orphan, and deleted it just after its owner had started again. The owner then ran without watermarks, which is safe, but brings [K12](K12.md) back until its next start.

**Fix.** A process holds one lock for the user's directory while it deletes orphans and opens its own.

**Cost.** Trackers on one machine open their directories one after another. One that waits 10 s for that lock runs without watermarks.

**Test.** That test shows it only by chance, beside other processes. There is no deterministic one yet.
