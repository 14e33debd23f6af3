# dormant-relay-lost: a new leader wakes no dormant peer for a relayed path

Status: open

Found by a model [testing the tracker's core](../testing-core-0.5.md). After one tracker's restart, a viewer behind a symmetric NAT stayed on a distant server, although a near holder and a near relay were online.
Whichever of the two was dormant was not woken. By the code this lasts until its next exchange with that shard, up to 270 s after each change of leader.

**Cause.** `DormantRecords` logs the address, the shard of the heartbeats and the class, but neither capability 2 nor `relay_slot_count`. `Ranker.isWorthWakingForRelay`, `DormantIndex.addPeer` and `Relays.hasSeenRelay` read those from the leader's memory.

**Test.** `core/leader_change_stops_relayed_wakes`, and its variant `dormant_relay`.
