# load-probe-threads: a tracker outage made an account service probe a whole idle fleet

Status: fixed

Found by a model [testing the fix](../testing-outage-and-disk-fixes.md) of [K24](K24.md), which caused it.

**Cause.** The first 64 servers of every long descriptor were probed whatever their load, and the descriptors of all locations cover the fleet. Each server's HTTP client also had its own pool of threads.

**Fix.** Probing stops at eight free servers, in an order that all descriptors share. The clients share one pool.

These figures are from the product's probe and 3,000 idle piece servers in one JVM, with 300 locations, in one run each:

| | Requests a second | Threads after 40 s |
|---|---|---|
| Before | 1,900 | 8,800 |
| Ordered by id, where ids follow locations | 1,160 | 2,800 |
| Ordered by a hash of the id | 310 | 2,200 |

**Cost.** An overload of the first 64 servers takes eight rounds of answers to detect, instead of one. Each server that was asked in the last minute, also about withdrawals, still has a thread.

**Tests.** `ServerLoadProbeTest.freeServersKeepTheirOrderAndOnlyEightAreProbed` and `descriptorsOfAllLocationsShareAQuarterOfAnIdleFleet`.
