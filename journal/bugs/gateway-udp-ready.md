# gateway-udp-ready: a web gateway whose datagrams are dropped passes `/readyz`

Status: fixed

Found by a model [testing the operator's fixes](../testing-operator-fixes.md), as a stated limit of [gateway-old-urls](gateway-old-urls.md). A load balancer kept sending pages to such a gateway, and no alert fired while it was idle. The manual's table of ports led there, since it opened the trackers' UDP ports only to viewers and servers.

**Cause.** An answer of the admin API counted as contact, because an idle gateway sent no datagram.

**Fix.** Only datagrams count. After 5 s without one, the gateway sends four probes a second to random trackers' ports, under its own credential. Trackers of 92c502a9 answer those too. `/readyz` and `trackers_reachable` fail until the first answer, and after 20 s without one. The table names the gateways.

**Rejected.** Judging by pages' unanswered requests: a gateway that is out of service gets none, and so could not see a recovery.

**Cost.** A gateway is ready a second or two later. An idle one sends four probes every 6 s.

**Tests.** `operations/gateway_without_udp_is_reported`, `TrackerContactTest`. `WebGatewayTest` waits for idle gateways' `/readyz`, which needs an answered probe.
