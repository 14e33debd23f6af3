# plain-write-delay: a write without headers that a proxy delays can run after a later one

Status: fixed

The rest of [writes-4](writes-4.md). If the connection stays open, as through a proxy that holds the request, the tracker receives the same bytes as for a new write.

**No fix is possible** short of refusing every write without the headers, which would break the released commands and scripts.

A second model checked that, and it stands. A challenge such as a 307 redirect to a URL with the base revision would prove that the client still waits, but the released commands and `curl` without `-L` follow no redirect. A proxy answers `100 Continue` and TCP probes itself. `node recover` was listed here too, and is [fixed](late-recovery.md).

**Fix.** Such writes are [refused with 428](../write-headers.md). Scripts need the two headers, which the changelog says.

**Test.** `AdminWriteTest.plainRequestThatAProxyDelayedDoesNotReverseALaterOne` was an expected failure, and passes. `OpenApiTest` sends every operator's write without the headers first.
