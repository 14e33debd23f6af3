# maps-10: a nested prefix in a feed inverted an ISP's costs

Status: fixed

Found by a model testing maps and ALTO. A feed with a PID for routers in the first /24 of two /16s gave 10 and 1 in place of 2 and 10.

**Cause.** Only the first address of each of the operator's prefixes was looked up in the feed.

**Fix.** A prefix goes to the feed's PID that holds most of its addresses. Addresses that a more specific prefix of the operator gives to another PID do not count.

**Rejected.** The longest feed prefix that encloses the operator's fails when the feed is finer than the operator's map. A plain majority of addresses fails when both maps nest three quarters of a prefix in another PID.

**Test.** `IspFeedTest`: both tests of nested prefixes failed before the fix.
