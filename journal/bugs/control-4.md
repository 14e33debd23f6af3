# control-4: a tracker on a new address is never found

Status: fixed

**Found** by a model testing the control group. A tracker that no `seeds` list named restarted on a new address while the control group needed its vote. All 7 groups still had no leader after 75 s.

**Cause.** The layout's address overrode the announced one, and the layout changes only by a control write, which needed that tracker.

**Fix.** An announced address applies for as long as the layout keeps the address that it had at the announcement. Members relay announcements, because two trackers that have both moved can meet only through a third.

**A bug in the first version.** A relayed address could replace an announcement that merely confirmed the layout. After a tracker moved and moved back, six nodes re-infected each other with the abandoned address
faster than it corrected them. Found in review; a relayed address now never replaces an announced one.

**Cost.** One more small request from each tracker every 0.5 s.

**Tests.** Both cases of `NodeAnnouncerTest` failed without their fixes. The reproduction passes, also after a power loss on all (1 run each).
