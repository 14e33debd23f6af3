# writes-13: slow readers of the catalogue exhaust a tracker's heap

Status: fixed

Found by a model testing admin writes. 300 clients read 40,000 records at 2 Mbit/s each, and a tracker with 2 GB exited.

**Cause.** Each response was one array of 12 MB, and nothing bounded their number.

**Fix.** A list of 1,000 elements or more is encoded as the client reads. Other JSON responses of 256 KiB or more to a `GET` share an eighth of the heap, at most 256 MiB, and get 503 beyond that.

**Cost.** A long list has no `Content-Length`.

**Tests.** In `SlowClientTest`, `longJsonListIsEncodedAsTheClientReads` and `largeJsonResponsesOfSlowClientsAreBounded` fail without the fix. The reproduction passes.
