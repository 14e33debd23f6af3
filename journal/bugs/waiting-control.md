# waiting-control: `status` reports ready while an emptied control group waits

Status: fixed

Found by a model that tried the fix of [stale-copy](stale-copy.md). The control group's three disks were emptied while a tracker without replicas was down.
The group rightly waits for that tracker's copy, but `status` exited with 0 and showed a control leader. Writes got only "the control group is unavailable".
`node recover` with that tracker's id repairs it, and prints that no group was forced.

**Cause**, from reading. A node's report shows the elected leader, whether or not it has opened its term.

**Fix.** Reporting the unopened term would cover this state alone, and not a leader whose followers' disks hang, or one that the answering tracker cannot reach.
So `status` now makes the empty commit that consistent reads already share, and is not ready unless that succeeds within 3 s. A leader that cannot open its term also shows the reason as its health.

**Test.** The system test `restore/empty_founders_adopt_stale_copy:status` failed before.

`node recover` now names the control group when it has ended that wait.
