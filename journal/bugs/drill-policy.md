# drill-policy: a server from a test cluster turns production's peers off

Status: open

Found by a model [testing the fix](../testing-control-fixes.md) of [lost-policy](lost-policy.md), which caused it. A backup was restored as a test cluster with the same keys and `cluster_id`, and got `peers off` and `rollout 0`.
Its server then joined production, which had lost nothing. Production took both values, and `status` claimed that its trackers had lost writes. Another `cluster_id`, which the runbook recommends, did not prevent it.

**Cause.** Returned writes were ordered by their time alone, whichever cluster had made them.

**Fix.** A write names when its cluster was founded, and when the first of that cluster's ancestors was. Trackers record their own ancestors, with the times of the backups. They apply a restriction only from an ancestor, or from a relative that was founded between an ancestor's backup and its restore.
Any other write is [only reported](../policy-copies.md), and `policy discard` takes back one that has applied. The first fix compared only founding times, so every older test cluster counted as lost.

| Option | Why not |
|---|---|
| Ignore writes that are later than the last start of all trackers, as for [withdrawals](reported-withdrawal.md) | It would also ignore those of [leftover trackers](leftover-writes.md) and of a [forked history](forked-log.md), and a drill's writes would bind after any such start |
| Count the restores in a cluster's ancestry | A restore from an older backup has a lower count than the cluster that it replaces |

**Cost.** A lost `peers off` is reported and not applied after a `cluster init` without a backup, under another `cluster_id`, or if the operator abandons a restored cluster for the earlier one's disks.

**Open.** Restore a backup as a drill, run `peers off` there, and later restore production from that backup or an earlier one. These are also the steps of two real losses, with the same keys, records and times, so [no rule can tell them apart](history-8.md). Peers are then off, with a warning, until `policy discard`, and `policy import` would adopt all of that drill's writes. Applying nothing before the decision would avoid this, but a restore would then end a real `peers off`. Another `cluster_id` prevents it.

**Tests.** `restore/drill_server_turns_peers_off` in both variants, and three cases of `LostPolicyTest`. The expected failure is `followerOfADrillFromTheRestoredBackupDoesNotTurnPeersOff`.
