# restore-4: the rolling upgrade lost withdrawals and policy settings

Status: fixed

Found by a model testing backup and restore. With commands reaching both 33d20ae and the new release, 4 of 5 settings ended with another value than their last acknowledged write.

**Cause.** 33d20ae keeps withdrawals in the policy, which ranked below any record. It also rewrites the policy without the fields that it does not know.

**Fix.** `PolicyMirror` lists the withdrawn ids in the policy, in the transaction that changes their records, and keeps a second copy of the policy that 33d20ae never writes. A difference between the two is what 33d20ae has changed. Every catalogue or policy transaction, every confirmed read and a background task first adopt that difference, and put the dropped fields back.

The lead that going back to 33d20ae forgets withdrawals did not show: in one run, the first tracker to go back could not parse its control table, and did not start. The upgrade steps allow no way back. Going back to ec8b68cd, before any client was upgraded, lost nothing (one run).

I upgraded three trackers, a server, the account service and a viewer from each release by those steps (two runs each). In each run, about 460 registrations and 200 policy changes, withdrawals and map pushes were acknowledged,
by both versions. Every tracker had them afterwards, and the viewer played. The current `map push` is refused by a tracker of 33d20ae, which the order of the steps avoids.

**Rejected.** Refusing new-format writes while an old member exists would refuse withdrawals during an upgrade, and a member that is down cannot be asked for its release.

**Cost.** Each withdrawal rewrites the policy twice. Only 20,000 withdrawals are listed, the limit of 33d20ae. Shards can use the default `traversal` until the next step of the task, which runs every 100 ms.

**Limit.** An old tracker can still run a write late, and `restore` must wait for the end of the upgrade.

**Tests.** Five tests in `PolicyMirrorTest` fail with the mirror disabled. Its reproduction held in 3 of 3 runs.
