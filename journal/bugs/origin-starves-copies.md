# origin-starves-copies: an unreachable origin stops a server's other copies

Status: fixed

Found by a model testing origins. With 30 titles on a silent host, a server did not replace a lost file in 300 s.

**Cause.** Each attempt held one of four threads for 40 s, and later titles came first.

**Fix.** Once a title's hosts have been unavailable, copies from all such hosts share one thread, and the others back off at once. Ordering the queue by failures was rejected: the 30 first attempts alone take 300 s.

**Cost.** The first attempts can still hold every thread for 40 s.

**Tests.** `origins/unreachable_origin_starves_copies` and `UnavailableOriginLimiterTest`.
