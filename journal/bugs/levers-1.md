# levers-1: `disable-peers` hid other ISPs' peers

Status: fixed

Found by a model testing the operator's levers. With 3,000 peers in a disabled ISP, none of 20 viewers in a neighbouring ISP got the free peer of a third: 10 got the server, and 10 no list.

**Cause.** The disabled peers stayed in the holder index, all with free slots. Ranking rejected each, but they used up the search's limit of 2,048 ranges.

**Fix.** They leave the index with their next heartbeat, or when a search meets them. All 20 viewers now get the peer.

Blocked peers had the same bug, which `blockedPeersHideNoOtherPeerAndReturnWithTheUndo` shows, and so had dormant ones: see [leases-6](leases-6.md).

**Cost.** A change of the lever takes one pass over the shard's members.

**Test.** `ShardAnswerTest.peersOfAServerOnlyIspHideNoOtherPeerAndReturnWithTheUndo`.
