# unreachable-shard-location: one cut link between trackers keeps new titles from starting

Status: fixed

Found by a model [testing the catalogue's fixes](../testing-catalogue-fixes.md). The account service's tracker could not reach the shard's leader. Both groups had a quorum, but a new title got 503, "no server has reported this title", for the 30 s of the test.

**Cause.** A tracker that reaches no shard answers without servers. Followers leave a tracker only if it fails or has lost the control leader, and this one had not.

**Fix.** If no shard answers, a tracker that follows the control leader and knows the shard's leader repeats one query through a random other member.

| Option | Why not |
|---|---|
| Answer 503 | Without any quorum every tracker would, and an uncached title on an origin could not start |
| Mark the answer, and let the follower change trackers | Without a quorum it would keep turning to the dead ones, and wait for each |

**Cost.** Until a dead leader is replaced, a location can take 500 ms longer. Trackers of 92c502a9 do not forward.

**Test.** `catalogue/cut_link_hides_servers`.
