# return-needs-cdn: a bypassed player could not return to healthy servers once the CDN was down

Status: fixed

Found by a model testing the browser package. A server stalled, and the player loaded a variant's playlist from `url`. The server recovered and the CDN failed, and playback stopped. The fix of [redirected-bypass](redirected-bypass.md) caused it; 92c502a9 played on.

**Cause.** `EncodeCheck` requested each bypassed playlist again to see whether it redirects, and stayed bypassed after any failure. That request also lacked the page's own headers and cookies. After a bypassed start, it did the same with segments.

**Fix.** The adapters of hls.js and Shaka Player report the final URL and the body of each bypassed response, and the check uses only those. A request that failed needs no check, and one in flight is awaited.

**Cost.** A SHA-256 of each bypassed response.

**Tests.** `web/test/takeover.test.js`, "returns after", and `browser/cdn_outage_prevents_return`.
