# drill-policy: a server from a test cluster turns production's peers off

Status: open

Found by a model [testing the fix](../testing-control-fixes.md) of [lost-policy](lost-policy.md), which caused it. A backup was restored as a test cluster with the same keys and `cluster_id`, and got `peers off` and `rollout 0`.
Its server then joined production, which had lost nothing. Production took both values, and `status` claimed that its trackers had lost writes. Another `cluster_id`, which the runbook recommends, did not prevent it.

**Cause.** Returned writes were ordered by their time alone, whichever cluster had made them.

**Fix.** A cluster stores when it was founded, and signs that and its `cluster_id` with its policy writes. Trackers ignore the writes of a cluster that has another id or was founded after theirs, and the follower drops them. A cluster that an earlier release founded counts as the oldest.

| Option | Why not |
|---|---|
| Ignore writes that are later than the last start of all trackers, as for [withdrawals](reported-withdrawal.md) | It would also ignore those of [leftover trackers](leftover-writes.md) and of a [forked history](forked-log.md), and a drill's writes would bind after any such start |
| Count the restores in a cluster's ancestry | A restore from an older backup has a lower count than the cluster that it replaces |

**Cost.** A lost `peers off` does not return if the operator abandons a restored cluster for the earlier one's disks, or restores under another `cluster_id`. Nor does it if a restore's clocks are behind the founding of the lost cluster, and have passed it when the follower returns.

**Open.** A test cluster with the same id that was founded before production's founding or latest restore looks like a leftover cluster, and its followers can still restrict peers. `status` warns of that. Another `cluster_id` prevents it.

**Tests.** `restore/drill_server_turns_peers_off` in both variants, and `LostVersionsTest.followerOfATestClusterDoesNotTurnPeersOff`. The expected failure is `followerOfAnOlderTestClusterDoesNotTurnPeersOff`.
