# control-2: one DELETE request deleted two titles

Status: fixed

Found by a model testing the control group. A follower lost the leader's responses for 3.5 s. Its deletion had committed, another client registered the free name, and the follower's retry deleted that title too.

**Cause.** `ControlStore` reruns a transaction whose response is lost, and the body looked the name up again.

**Fix.** The rerun finds its own claim ([catalogue-1](catalogue-1.md)).

**Wrong turn.** At first a request without headers waited for a read barrier before it wrote. With lost responses the deletion then no longer committed during the loss, and the reproduction could not set up its case. The transaction's own reads make that barrier unnecessary for a brief handler.

**Test.** `GuardedWriteTest.lostResponseDoesNotDeleteALaterTitle` fails with the claims disabled. Its reproduction held in 3 of 3 runs.
