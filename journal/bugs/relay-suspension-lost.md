# relay-suspension-lost: a change of leader ended a relay's suspension

Status: fixed

Found by a model testing relays. After a tracker's restart, 20 of 20 viewers got a relay that had just been suspended for 2 minutes.

**Cause.** Only the leader's memory had the suspension.

**Fix.** The peer's failure record has the remaining time, as a failed pair whose key is no address. Earlier releases read that record unchanged, and ignore the pair. A new kind of record would have stopped their followers during an upgrade.
The count of failures compared each reporter with the last one only, so two viewers in turn counted as four. It now takes four subjects.

**Cost.** A change of leader can lengthen a suspension by about 8 s, and forgets a run of up to three failures.

**Tests.** `ShardRelayTest.suspensionOutlastsChangesOfLeaderAndThenEnds` and `twoViewersThatReportInTurnDoNotSuspendARelay`, and `core/leader_change_ends_relay_suspension`.
