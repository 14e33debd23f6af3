# late-https: a playing viewer turns to HTTPS only after 10 to 23 s

Status: open

Found by a model testing the SDK. `docs/protocol.md` says that the SDK uses HTTPS after about 1 s without a UDP reply. With UDP blocked during playback, the first reply came 10 to 23 s after the first unanswered exchange. Release 0.4.0 does the same.

**Cause.** `FallbackTransport` has its timer of 1 s only until the first UDP reply. After that it waits for four unanswered datagrams, and a sparse link sends two and then one every 10 s.

**Test.** `system-tests/viewer/blocked_udp_delays_https.py`.
