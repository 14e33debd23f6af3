# redirected-bypass: a page that was bypassed during playback plays on after a withdrawal

Status: fixed

Found by a model testing the browser package. A title is on a server, and the CDN at `url` redirects to an edge host. The server stalls for 8 s, and the bypassed player loads another variant's playlist from the CDN.
After a withdrawal the state is `refused`, but the player plays on, also after a seek. Release 0.4.0 stops. The fix of [redirected-start](redirected-start.md) does not cover it.

**Cause.** The player resolves that playlist's segments against the edge host. Only a bypass of the entry playlist leaves the page in doubt, so `Viewer.claimUrl` takes those URLs for other content.

**Fix.** Every bypass leaves the page in doubt, and a playlist that [was redirected](occasional-redirect.md) prevents the return. Segments are still compared only after a bypassed entry.

**Tests.** `web/test/players.test.js`, "stays bypassed after it has loaded a rendition's playlist that redirects", and `system-tests/browser/redirected_bypass_escapes_sowatch.py`.
