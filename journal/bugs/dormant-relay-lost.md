# dormant-relay-lost: a new leader wakes no dormant peer for a relayed path

Status: fixed

Found by a model [testing the tracker's core](../testing-core-0.5.md). After one tracker's restart, a viewer behind a symmetric NAT stayed on a distant server, although a near holder and a near relay were online.
Whichever of the two was dormant was not woken. By the code this lasts until its next exchange with that shard, up to 270 s after each change of leader.

**Cause.** `DormantRecords` logs the address, the shard of the heartbeats and the class, but neither capability 2 nor `relay_slot_count`. `Ranker.isWorthWakingForRelay`, `DormantIndex.addPeer` and `Relays.hasSeenRelay` read those from the leader's memory.

**Fix.** Both are in a second record of the dormant peer. Earlier releases throw on a longer record, and on any unused bit of this one, which would end their terms during an upgrade. They delete the second record, whose key is no member.

**Cost.** 32 bytes of log and one more record for each dormant peer with either ability. A new leader needs up to twice as many ticks to load its dormant peers.

**Tests.** `ShardRelayTest.newLeaderWakesADormantHolderAndADormantRelay`, `core/leader_change_stops_relayed_wakes`, and its variant `dormant_relay`.
