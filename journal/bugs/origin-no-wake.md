# origin-no-wake: a viewer on an origin woke no dormant peer

Status: fixed

Found by a model testing origins. A viewer took 0 of 15 pieces from a neighbour that had cached the title, against 12 when a server held it.

**Cause.** `WakePlanner` derived the piece that needs a source from the viewer's leases, and a viewer on an origin has none.

**Fix.** Without a lease, that piece is two after the demand's first, as for a viewer on a server.

**Cost.** Such a viewer causes a search of the dormant peers at most every 7 s, and only if the title has one.

**Other rules that were read for the same assumption.** Moves had it: [idle-peer-not-moved](idle-peer-not-moved.md). Rankings do not, since each heartbeat of a viewer without a lease searches. The budget for copies, which is off by default, counts only leased bytes, so it stays below its percentage for titles on origins.

**Tests.** `OriginTest.viewerOnAnOriginWakesADormantPeer` and `origins/dormant_peer_is_not_woken`.
