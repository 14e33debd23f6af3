# uplink-longer-route: a longer route stopped uploads for up to two hours

Status: fixed

Found by a model reading `UplinkMonitor`; not reproduced on the real programs.

**Cause.** Yielding needs delayed heartbeats and slow uploads, but only the delay was checked afterwards. A route that had become longer kept it going until the minimum round trip expired.

**Fix.** A yield ends after 10 minutes, and resumes only if new uploads are slow.

**Cost.** During a household's long upload, the viewer competes with it every 10 minutes, until a slow upload has ended and a heartbeat follows.

An attempt to avoid that cost failed ([paths-3](paths-3.md)).

**Test.** `UplinkMonitorTest.uploadsAreTriedAgainDuringALastingDelay` failed without the fix.

**Remaining limit.** A viewer that has stopped uploading for its household's sake tries again only after 10 minutes of constant delay.
