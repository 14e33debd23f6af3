# outage-1: a stale account service kept viewers from a current one

Status: fixed

Found by a model testing outages. The first of two services was cut off from the trackers, and its only known server was then replaced. 0 of 9 `openTitle` calls succeeded.

**Cause.** The service answered 200 from its cache, and nothing told the client that another might know better. The fix of [sdk-2](sdk-2.md) covered only statuses from 500.

**Fix.** A service whose catalogue has been unconfirmed for 10 s sends `Sowatch-Stale: true`. The client then asks the next address, and uses the first stale response if no current one arrives within 2 s.

**Cost.** While all trackers are down, each descriptor request goes to every address, and takes 2 s longer if one is silent. A load balancer with one address must act on the header itself.

**Test.** `MultiAddressClientTest.currentResponseIsPreferredToAStaleOne` failed without the fix; `StaleAccountServiceTest` fails without the header. In the reproduction, 9 of 9 calls succeeded.
