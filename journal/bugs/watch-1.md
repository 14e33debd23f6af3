# watch-1: viewers resumed late if a moved account service's old address still answered

Status: fixed

Found by a model testing playback through outages. The service returned at a new address while the proxy at the old one answered 502. Viewers with expired passes resumed after 30 to 44 s, not 20 s.

**Cause.** The uncached lookup of [outage-4](outage-4.md) followed only silence and failed connections.

**Fix.** It also follows a status from 500, a stale refusal, and [a proxy's refusal](open-2.md).

**Cost.** One more lookup for each refused request, which can delay the error by 4 s.

**Test.** `MultiAddressClientTest.newAddressIsFoundWhileTheOldOneRefuses` fails without the fix.
