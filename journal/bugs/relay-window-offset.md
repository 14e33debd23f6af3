# relay-window-offset: a relay's window missed its source's after one late heartbeat

Status: fixed

Found by a model testing relays. After one heartbeat was retransmitted, the relay's window opened 1,875 ms after the source's window of 2,250 ms, in every later list.

**Cause.** The two clocks were compared once, at the grant, and a late offer makes a clock seem behind.

**Fix.** After two offers that agree, one that seems up to 4 s late does not move the estimate that aligns windows. Expiries still use the lower estimate: a clock that really stopped would otherwise keep a ticket valid beyond its charge.
Each renewal also compares the windows, and replaces a lease whose relay lacks more than two cells, which covers drift and restarts. It does so only while both clocks are confirmed, or the offers that are held during an election would replace correct leases.

**Cost.** A window that is granted from a source's first, late offer stays wrong until two further offers agree.

**Tests.** `ShardRelayTest.delayedOfferDoesNotShiftTheRelaysWindow` and `leaseIsReplacedOnceItsTwoClocksHaveDiverged`, `ShardModelTest` and `core/relay_window_stays_misaligned`.
