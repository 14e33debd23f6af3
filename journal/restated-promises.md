# Promises that the manual had lost, and its contradictions

A model compared the manuals of ec8b68cd and 92c502a9. It listed 77 promises that were weaker or no longer stated, and 31 contradictions. Most had gone when the manual was shortened. Each decision below rests on reading the code, not on a run.

## Stated again
| Page | Promise |
|---|---|
| architecture | A viewer that fails with three peers in a row is ignored. A split is merged 2 minutes after it cools |
| replication | Data that fails its checksum is never applied or sent. Two replicas move at a time |
| sdk | Cached pieces are hashed at each read. Waiting reads come first. The state directory is locked, and its credential has mode 0600. No list is used under a map version that a restart could forget. An unrecognized viewer plays on. Uploads yield for 30 s |
| protocol | The SDK returns to UDP with the first reply |
| delivery | A piece is hashed before its upload, unless within 30 s. A damaged title's intact pieces are still served |
| maps | A follower of an ALTO server reconnects within 30 s, also after 60 s of silence |
| lab | A report does not depend on the threads. `lab faults` exits with 1 on a violation |

## Weakened after a failure, and so open bugs
A piece whatever happens to trackers (K24, K25, K29), an answer under overload (K26, load-3, limit-probe), one accuser (K19), a restart beside a dead replica (K12, K13), a withdrawal at parties that are cut off (K22), the map version after a restore (K8), eviction ahead of a reader (player-5), viewers in one home (local-subnets), a second format, and Ed25519 clients (alto-16). The README lists those that are still open.

## Left unstated
Timers and bounds on which no user can act: the order of proposals, a leader's six timeouts, pending proposals, the delays before a shard leaves a tracker, the search's 50 ms, and the checker's definitions. They are in the journal's entries on each mechanism.
The remaining rows describe deliberate changes of 0.4.0, such as explicit founding, guarded writes and origins, which its changelog records.

## Contradictions
| Contradiction | Resolution |
|---|---|
| A piece "must" arrive in 4 s, but that is no guarantee | The README says that a later one stalls playback. No network can promise it |
| Wall clocks matter "only" for expiries | The guarantees also name a tracker's wrong clock and a lost withdrawal's date |
| Every write needs the two headers | Operators' writes do; followers' reports and files named by their digest need none |
| Attempts within 2.5 s, but retransmissions for 2 s | Both hold: a later attempt carries a new exchange |
| `peers off` and a moved prefix bind in 20 s, but intervals reach 22.5 s | `peers off` holds, through hints. A moved prefix takes until the next refresh, 22.5 s; no hint is worth sending to a whole PID |
| Which connection a full listener closes | The one that has waited longest. The other rule is an earlier release's |
| A 401 fails reads at once, but an expired token plays on | Only a proxy's repeated 401 fails them |
| Viewers in one home connect "whatever their NAT" | The architecture names the condition; local-subnets stays open |
| The shard count is "fixed" | The example names `shard grow` |
| Node.js is only for tests | It is also needed for the release archive |
| Prefetching ends at 60 s, but leases allow minutes | Minutes apply to a near peer's rare pieces |
| No port is open to web gateways; `add-hashes` fails on origins; `import` drops origins; browsers follow any redirect; a cut backup is restored; a deleted title plays; the sizing recommends sizes that fail | Each was a bug, and the product now keeps the stronger promise. deleted-title-bypass remains in part |
| The brief's promises against K19, K22, K24, K25, K26, K27 and forked-log | Open bugs |
| The brief's promises against a forced recovery, a new peer id, or an expired credential | The guarantees keep these assumptions: each ends the identity or the history that the promise is about |
| The admin API offers `traversal: blind`, which lists peers that cannot connect | Kept, since 0.4.0 has it and it is off by default |
| The brief's crowd had no result | [200,000 joins](join-cost.md#200000-joins) |
