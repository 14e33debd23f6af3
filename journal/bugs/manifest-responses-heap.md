# manifest-responses-heap: one viewer's requests for manifests end a server

Status: fixed

Found by a model [testing the clients and connectors](../testing-clients-0.5.md). A server with 1 GiB of heap exits with `OutOfMemoryError` after 253 requests, in 8 s.

**Trigger.** One viewer with valid passes requests the manifests of 30 titles in turn, without gzip, and does not read the responses. Each manifest has 4 MB, so together they exceed the server's cache of 64 MB. The default limit is 656 connections; the 1,000 slots of `deploy/config/server.yaml` allow 4,256, which by the code would hold 17 GB.

**Cause.** `UploadConnection.sendDocument` answers even without one of the `manifestPermits`, which count no bytes anyway. Each miss in `ContentDirectory.findManifest` loads a new copy, and its response keeps that until the last chunk is sent, or for 32 s without progress.

**Fix.** A response refers to its manifest weakly (`ManifestBody`), and copies each chunk. Only the store's cache keeps manifests in the heap. If one has left it, the response reads it again.
A budget of bytes with a refusal was the alternative. One slow reader could then have kept everyone else from opening a title.

**Cost.** While the manifests in use exceed the cache, a slow response may read its manifest again after each garbage collection.

**Tests.** `PieceServerTest.unreadResponseKeepsNoManifestInTheHeapAndIsCompletedLater`. Before the fix, the system test `catalogue/manifest_requests_exhaust_heap` failed in 2 of 2 runs, and passed in 1 of 1 with `--control`. The requests must arrive within those 32 s: with only the C1 compiler, on busy cores, they took 128 s and the server survived.
