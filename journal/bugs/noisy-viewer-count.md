# noisy-viewer-count: three viewers showed as 0 to 11

Status: fixed

A model trying the pages played a title in three windows. The status page and `status` had 0 viewers in 23 of 30 samples, and mostly no hot title.

**Cause.** The count was estimated from one second's exchanges with a demand. A viewer sends one about every 20 s, and none with a demand while its buffer is full.

**Fix.** A shard counts up to 2,000 viewers one by one, by their demand or their reported viewing time. `status`, the page and the `viewers` metric show that count. Above it, the census pauses and they show the estimate. The planners use the estimate as before, at every load.
A mean over a minute was rejected: with three exchanges for each viewer, it would still be a third off.

**Tests.** `ViewerCensusTest`, `web/test/pages.test.js`.
