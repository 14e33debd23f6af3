# alto-7: a streamed prefix move was held back forever

Status: fixed

Found by a model testing maps and their connectors. The cost map had no `dependent-vtags` and did not change, so no costs ever arrived for the new network map.

**Fix.** That of [alto-8](alto-8.md), a timeout: the follower polls, and takes the pair if the server's maps match.

**Rejected.** Publishing the network map at once would pair it with old costs whenever new ones do follow.

**Test.** `MapFollowTest.streamedPrefixMoveWithoutNewCostsIsPublished` fails without that timeout.
