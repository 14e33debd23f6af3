# relay-quota: a relay forwards several times its upload quota

Status: fixed

Found by a model testing the SDK. With a quota of 1 MB, a relay forwarded 5 to 8 MB to a viewer that fetched pieces back to back.

**Cause.** The quota was charged when an upload ended, and a circuit is one upload until it has been idle for 100 ms.

**Fix.** A circuit charges each frame as it passes, and closes when the quota is spent. The relay cannot see where a piece ends inside TLS, so it cuts the running one, and the viewer resumes it from another source.
The system test's relay then sent 1,001,491 bytes.

**Tests.** `RelayServerTest.forwardingEndsAtTheQuota`, and `swarm/relay_exceeds_upload_quota`, which showed the bug only in some runs.
