# slow-elections: no election succeeds on slow disks

Status: fixed

**Found** as a lead by a model testing map feeds. With syncs of 300 ms on all three trackers, a drain left two groups without a leader for the 50 s observed, and over 70 terms passed. Release ec8b68cd does the same.

**Cause.** An election takes three syncs in sequence: the candidate's vote, the voter's term and the voter's vote. The candidate gave up after a fixed 500 to 600 ms.

**Fix.** A candidate's timeout doubles after each election without a winner, up to 8 times, until it sees a leader (`ElectionBackoff`). A voter sends no pre-vote for half a timeout after it has stored its vote.
With only that, the drain took 33 s and over 20 terms. The target of a transfer now starts with the longest timeout, and each group took one term (one run each).

**Cost and limits.** Repeated split votes take longer. Syncs above about 1.3 s still need a higher `election_timeout_ms`.

**Test.** `ElectionTest.electionThatTakesLongerThanItsTimeoutSucceeds` fails without the doubling. `LeadershipTransferTest.transferBesideSlowDisksTakesOneElection` fails without the target's longer timeout. It passed 100 of 100 runs, four at a time beside eight busy loops on four cores.
