# old-fork: a fork of the control table is not detected after 16 terms

Status: fixed

Found by a model reading the code, and reproduced on tables in a unit test, not on processes. It needs a rollback of the control group's disks while another tracker is down, and then 16 control elections on one side.

**Cause.** A table kept its last 16 terms, and counted any older revision as its own past. If the returning tracker was the one ahead, a new leader adopted its copy and dropped the writes since the rollback.
If the group was ahead, the returning tracker added the group's later entries to its own lost ones. Neither saved or reported anything.

**Fix.** A term that leaves the last 16 is kept under its last revision, at about 130 bytes. A comparison follows that chain back to the other table's revision, and a fetch sends that part only to a tracker that is so far behind.

| Option | Why not |
|---|---|
| Keep more terms | Any bound has the same bug, and every fetch sends them |
| Save and report whenever the fork cannot be excluded | A tracker that was only down for 16 elections would raise an alarm and delete its replicas |

**Test.** `TermHistoryTest.forkIsDetectedAfterAnyNumberOfTerms` failed from 16 terms on. `copyOfAnyEarlierRevisionIsIncluded` checks that there is no false alarm.
