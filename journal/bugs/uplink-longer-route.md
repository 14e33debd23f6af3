# uplink-longer-route: a longer route stopped uploads for up to two hours

Status: fixed

Found by a model reading `UplinkMonitor`; not reproduced on the real programs.

**Cause.** Yielding needs delayed heartbeats and slow uploads, but only the delay was checked afterwards. A route that had become longer kept it going until the minimum round trip expired.

**Fix.** A yield ends after 10 minutes, and resumes only if new uploads are slow. Those minutes start anew whenever three heartbeats in a row are 30 ms above the yield's own minimum: a queue drains and refills, and a route does not.

**Cost.** During a household's long upload whose queue varies by less than that, the viewer competes with it every 10 minutes, until a slow upload has ended and a heartbeat follows.

**Test.** `UplinkMonitorTest.uploadsAreTriedAgainDuringALastingDelay` failed without the fix, and `onlyAQueueThatKeepsRefillingProlongsAYield` without its second part.
