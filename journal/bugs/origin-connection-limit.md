# origin-connection-limit: a viewer stalls on an origin that limits concurrent requests

Status: fixed

Found by a model [testing the clients and connectors](../testing-clients-0.5.md). Reads of 32 kB audio segments take up to 21 s, and within 12 segments one gets no answer in 45 s. A player that asks the origin itself gets each in 50 ms. nginx with `limit_conn` 2 shows the same.

**Trigger.** The origin answers 503 to a client's third concurrent request, and the title has segments far smaller than a piece. The publisher is exempt from the limit; otherwise see throttled-publish.

**Cause.** `RangeReader` always opens up to 6 requests, also for a read of one segment and its prefetch. The first refused one fails the transfer and discards the later responses. The retry, a second later, is as concurrent. By the code, a server's copy uses the same reader, and repeats the whole piece.

**Fix.** If one request fails and the origin has answered another, the reader halves its concurrency and repeats the requests from the failed one on. An origin that refuses all of them gets no repetition.

**Cost.** Each range finds the limit anew, with a few refused requests.

**Tests.** `OriginOverlapTest.rangeIsReadFromAnOriginThatLimitsConcurrentRequests`. In `origins/connection_limit_starves_viewer`, the slowest read now takes 0.4 s.
