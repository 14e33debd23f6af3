# isolated-shard-policy: `peers off` succeeds while a cut-off shard keeps assigning peers

Status: fixed

Found by a model testing access control. Two of four trackers were cut off from the others, and kept a shard's quorum. `policy peers off` exited with 0, and a viewer still played from a peer 90 s later.

**Cause.** The policy reaches a tracker only through the control table, and no command checked that it had. Every policy command but `withdraw-title` had the fault.

**Fix.** After its write, a command asks which trackers may form a shard's quorum without it, and sends those the policy itself. They keep it in memory until their copy catches up. If one does not answer, the command names it and exits with 3.
One stale replica needs nothing, because it fetches the table from any tracker that it can form a quorum with.

**Rejected.** Turning peers off on every tracker whose copy is stale: each loss of the control quorum would then send all viewers to the servers.

**Cost.** One more request for each command, and a second while a tracker is silent. A shard with two dead replicas also gives exit status 3, since it looks the same. A cut-off tracker that restarts loses the relayed policy, and the command says so.

**Tests.** `access/peers_off_misses_isolated_shard`, which accepts a warning. `access/policy_reaches_isolated_shard` demands both the exit status and the end of peer traffic. `RelayedPolicyTest`.
