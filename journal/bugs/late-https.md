# late-https: a playing viewer turns to HTTPS only after 10 to 23 s

Status: fixed

Found by a model testing the SDK. `docs/protocol.md` says that the SDK uses HTTPS after about 1 s without a UDP reply. With UDP blocked during playback, the first reply came 10 to 23 s after the first unanswered exchange. Release 0.4.0 does the same.

**Cause.** `FallbackTransport` has its timer of 1 s only until the first UDP reply. After that it waits for four unanswered datagrams, and a sparse link sends two and then one every 10 s.

**Options.** A timer of 1 s alone would send every viewer of a dead leader to a TLS handshake. Blocked UDP differs from that in that no tracker answers.

**Fix.** After 1 s of silence, `UdpCheck` sends a reflection probe to each of the shard's other replicas and to two random trackers, 250 ms apart. Any answer ends it. Otherwise the exchange is posted after 2.25 s, while its reply is still usable.
A failover thus costs a viewer one probe, which needs no shard, and no handshake. In an overload, five or six datagrams in a row must be lost, where the earlier rule needs four. A viewer whose last reply had a pace does not check, and none checks more than once in 2 minutes.

In the reproduction, the first replies came after 1.9 to 2.8 s.

**Cost.** Up to four more datagrams for each viewer at the start of an outage or a sudden overload. If every tracker is silent for over 2 s, viewers with an exchange in that time try HTTPS. A viewer that may not check still takes 10 to 23 s. The simulator and the load generator do not model the check, so this load was not measured.

**Tests.** `UdpCheckTest` and `system-tests/viewer/blocked_udp_delays_https.py`.
