# relay-slots-lowered: a lower relay_slot_count never bound

Status: fixed

Found by a model testing relays. A relay went from 3 slots to 1, and the shard renewed all three leases for 70 s.

**Cause.** A renewal checked only that the count was above 0.

**Fix.** The relayed time is subject to the rule of the lease limit: leases are retired at their renewals until the rest fit.

**Cost.** One more lookup for each relayed lease in an exchange.

**Tests.** `ShardRelayTest.lowerRelaySlotCountStopsTheExcessRenewals`, `ShardModelTest` and `core/lower_relay_slot_count_never_binds`.
