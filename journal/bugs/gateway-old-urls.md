# gateway-old-urls: after a restore on other addresses, gateways reach no tracker and say that they are ready

Status: fixed

Found by a model testing restores.

**Cause.** Only servers read `trackers.urls` again. `/readyz` asked only whether the gateway had ever had a directory.

**Fix.** A gateway reads the key every 10 s. `/readyz` fails after 20 s [without a datagram](gateway-udp-ready.md) from a tracker. A gateway with a stored directory relays without the admin API.

**Tests.** `restore/web_gateway_keeps_lost_trackers`, `TrackerContactTest`.
