# relay-allowance-reset: reconnecting restores a relay's allowances

Status: fixed

Found by a model testing the trackers' core. Two viewers that dialed again whenever their allowance was spent sent 13 MB through a relay in 3 s, outside their window and in no slot.

**Cause.** The allowances belonged to the `Circuit`, which each pair of connections created anew. So did the state of the rate limit, which gave each reconnection another burst.

**Fix.** `LeaseAllowance` holds both, by lease id, and is kept until a new one would be no larger. A relay whose upload quota is spent also accepts no ticket, so its allowances end with the quota.
The bound is for each lease, as the protocol says. A pair that wants more must get further leases from the tracker.

**Cost.** A pair that reconnects many times in 8 s has its next TLS handshake delayed until its window.

**Tests.** `RelayServerTest.reconnectionDoesNotRestoreTheViewersAllowance` and `swarm/relay_reconnections_reset_allowance`.
