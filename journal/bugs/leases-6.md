# leases-6: disabled dormant peers kept another ISP's from being woken

Status: fixed

Found by a model testing the fix of [levers-1](levers-1.md). With 200 dormant peers in an ISP under `disable-peers`, the dormant holder in another ISP was never woken.

**Cause.** That fix removed disabled peers only from the index of awake holders. They stayed in the dormant index, whose search stops after about 64 peers.

**Fix.** They leave that index too, and return with the undo. So do blocked peers.

**Cost.** A change of the lever takes one pass over the shard's members.

**Test.** `ShardAnswerTest.dormantPeersOfAServerOnlyIspHideNoOtherAndReturnWithTheUndo`.
