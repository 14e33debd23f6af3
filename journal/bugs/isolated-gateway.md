# isolated-gateway: a page stays on a gateway that reaches no tracker

Status: fixed

Found by a model testing players. One of two gateways was cut off from the trackers. Its page got no list for 90 s, and played from servers.

**Cause.** A page leaves a gateway only if that stops echoing or closes the connection, and this one did neither.

**Fix.** If a gateway has had no datagram from any tracker for 10 s, it closes the connections whose requests have been unanswered for 10 to 20 s. That also covers a gateway that has lost only UDP. It still accepts connections, since refusing them would end the traffic that shows a recovery.

**Cost.** In an outage of all trackers, pages move between gateways every 10 to 30 s. Closes are limited to half of `handshake_rate`, so a full gateway takes minutes to empty.

**Test.** `browser/page_stays_on_isolated_gateway`.
