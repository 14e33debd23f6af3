# leases-5: many busy peers hid one with a free window

Status: fixed

Found by a model testing the second fix of [lists-7](lists-7.md). Beside 600 busy holders, 8 of 40 requests got `NO_SOURCE` although one peer had room.

**Cause.** To bound its cost, the search always stopped after about 64 peers.

**Fix.** It stops so early only if the shard has made a full search in the last 10 ms. The third fix of lists-7 has since removed the short search.

**Test.** `ShardAnswerTest.peersLastFreeWindowIsFoundAmongHundredsOfBusyPeers`.
