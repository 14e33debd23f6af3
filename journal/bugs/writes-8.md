# writes-8: writes without headers got 503 on a healthy cluster

Status: fixed

Found by a model that tried to break the write guards. After a stall of 0.6 s, a client's second write conflicted with its own first. Of 150 concurrent writes, 69 and 98 were refused. `OpenApiTest` failed twice in CI for the first reason.

**Cause.** For 3 s after any pause, every request was dated before it. The 500 ms in which a request counted as concurrent included its wait for the write lock.

**Fix.** A request counts as concurrent while its client is connected, for 3 s from its earliest possible arrival. Only requests that are read within 250 ms of a pause are dated before it. A first attempt, with 2 s and no tolerance of pauses, still refused writes that a brief pause had queued.

**Remaining cost.** A write that waits over 3 s, and whose subject changes meanwhile, gets a 503 that may be repeated. The reproduction held in 2 of 2 runs on idle cores. In one run that shared four cores with two other clusters and a build, 20 of 150 concurrent writes got 503.

**Test.** `PlainWriteTest`. Its first version repeated one price and passed without the fix, because a write that changes nothing is never refused. With distinct prices it fails against the first attempt.
