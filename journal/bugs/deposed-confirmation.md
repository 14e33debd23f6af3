# deposed-confirmation: a control leader without a quorum keeps confirming its catalogue

Status: fixed

Found by a model [testing the tracker's core](../testing-core-0.5.md). The control leader was cut off, and the others undid a withdrawal. It answered `TITLE_WITHDRAWN` without `is_catalogue_stale` for 12 s after the cut, and for 21 s with `election_timeout_ms: 2000`.
The protocol says 10 s, and viewers assume 11 s. A viewer stops playing at such a refusal.

**Cause.** `ControlStore.followLeader` takes any fetch from a node that believes it leads as a confirmation. A leader keeps that belief for up to six election timeouts without a quorum. Only `serveBarrier` demands a commit.

**Fix.** A leader's response says how long ago it sent the last heartbeat that a majority accepted, and the confirmation is dated back by that. Revocations and the policy use the same age.
A commit for each confirmation would also work, but would sync every voter's disk each second.

**The age was too low after an append.** `QuorumAgeTest` failed in 2 of 15 runs, by 10 and 20 ms. The age came from JRaft, which also counts the heartbeats that the leader answers itself for a tenth of the election timeout after an accepted append: up to 6 s.
`FollowerTraffic` now keeps the time of the last request that the follower really accepted, and suspends heartbeats for at most 500 ms, so that a healthy leader's age stays [bounded](slow-heartbeat.md).

**Cost.** Confirmations are older by up to one heartbeat interval, 125 ms by default and [at most 500 ms](slow-heartbeat.md).

**Tests.** `control/deposed_leader_confirms_catalogue` in both variants, `QuorumAgeTest` and `FollowerTrafficTest`.
