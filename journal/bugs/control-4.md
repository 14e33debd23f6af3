# control-4: a tracker on a new address is never found

Status: fixed

**Found** by a model testing the control group. A tracker that no `seeds` list named restarted on a new address while the control group needed its vote. All 7 groups still had no leader after 75 s.

**Cause.** The layout's address overrode the announced one, and the layout changes only by a control write, which needed that tracker.

**Fix.** An announced address applies for as long as the layout keeps the address that it had at the announcement. Members relay announcements, because two trackers that have both moved can meet only through a third.

**A bug in the first version.** A relayed address could replace an announcement that merely confirmed the layout. After a tracker moved and moved back, six nodes re-infected each other with the abandoned address
faster than it corrected them. Found in review; a relayed address now never replaces an announced one.

**Seeds.** All this missed the trackers that a `seeds` list names: the address read at the start overrode everything, so the runbook's procedure left the moved tracker out until the others restarted.
I reproduced that, and so did a model testing membership. A seed that the layout has once confirmed now follows the cluster's address. It cannot simply yield, because it must win when all trackers move at once.
`SeedResolverTest` has the rule; on processes, three moves in a row failed at the first before, and all succeed now.

**Cost.** One more small request from each tracker every 0.5 s.

**Tests.** Both cases of `NodeAnnouncerTest` failed without their fixes. The reproduction passes, also after a power loss on all (1 run each).
