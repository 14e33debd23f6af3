# poll-responses-heap: one revocation exhausted the heap with 3,000 servers

Status: fixed

Found by a model testing the limits. Each server fetched a list of 1.4 MB after one `subject revoke`, and two of three trackers of 2 GiB exited.

**Cause.** The bound on large responses applied only to `GET`, and polls use `POST`. It also began at 256 KiB, and was checked after the whole body had been encoded.

**Fix.** A JSON response is encoded into blocks of 64 KiB, which count against a sixteenth of the heap, up to 256 MiB, until the socket has taken them. A read that reaches the limit stops encoding and gets 503, so a refusal costs about one block.
Every `POST` that is open to more than operators counts as a poll, and may use three quarters of the limit, so that `status` still answers. The response to an operator's write is streamed instead of refused.

**Cost.** Followers get 503 at such a moment, and try the next tracker. In one run on four busy cores, with uplinks of 1 Gbit/s, all 3,000 modelled servers had the list within the test's 45 s.

**Tests.** `SlowClientTest.pollsOfSlowClientsAreBoundedAndLeaveRoomForReadsAndWrites` and `control/revocation_polls_exhaust_heap`.
