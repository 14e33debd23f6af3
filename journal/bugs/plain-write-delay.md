# plain-write-delay: a write without headers that a proxy delays can run after a later one

Status: open

The rest of [writes-4](writes-4.md). If the connection stays open, as through a proxy that holds the request, the tracker receives the same bytes as for a new write.

**No fix is possible** short of refusing every write without the headers, which would break the released commands and scripts.

A second model checked that, and it stands. A challenge such as a 307 redirect to a URL with the base revision would prove that the client still waits, but the released commands and `curl` without `-L` follow no redirect. A proxy answers `100 Continue` and TCP probes itself. `node recover` was listed here too, and is [fixed](late-recovery.md).

**What to do.** Use the current commands, or send the headers that openapi.yaml describes at `/v1/revision`.

**Test.** `AdminWriteTest.plainRequestThatAProxyDelayedDoesNotReverseALaterOne` is an expected failure.
