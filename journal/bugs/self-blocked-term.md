# self-blocked-term: a re-elected control leader refused writes for 8 s

Status: fixed

`MembershipFaultTest.restartedSoleSurvivorNamesTheCommandThatStartsIt` failed in 4 of 40 runs on a busy machine: `node recover` exited with "not the leader of the control group".

**Cause.** The controller's thread both wrote to the control table and opened a new term for writes. If the leader lost its term during such a write and then won again, that write was retried for 8 s, and nothing else could open the term.

**Fix.** `TermOpener` has its own thread. Ending the write early would not suffice, since the controller can also wait for the lock of another thread's write.

**Test.** That test's first recovery, repeated on the same machine. No test forces the timing.
