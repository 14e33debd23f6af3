# endless-throttled-read: `publish URL` never ends if one file keeps getting status 503

Status: fixed

Found by a model [testing the fixes of `publish`](../testing-publish-fixes.md). The command printed nothing until it was killed after 45 s. 92c502a9 exited with the cause.

**Cause.** The fix of [throttled-publish](throttled-publish.md) nested the retries of each file in those of its piece. Each attempt read the piece's first file again, and that success reset the count of attempts.

**Fix.** Once the origin throttles, only single files are repeated.

**Test.** `OriginLayoutTest.segmentThatIsAlwaysThrottledFailsTheCommand`.
