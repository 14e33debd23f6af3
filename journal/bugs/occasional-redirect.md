# occasional-redirect: a player that was redirected only once played on after a withdrawal

Status: fixed

Found by a model testing the browser package. The CDN redirected to an overflow host only while the bypassed player loaded one variant's playlist. That variant then played on in the state `refused`. It was the rest of [redirected-bypass](redirected-bypass.md); 92c502a9 stopped.

**Cause.** The page's own request for the playlist was not redirected. It took another variant over, and from then on took the overflow host's URLs for other content.

**Fix.** That of [return-needs-cdn](return-needs-cdn.md): the final URL of the player's own response decides. A redirect to a URL of the title, such as another origin's, no longer prevents the return.

**Tests.** `web/test/takeover.test.js`, "stays bypassed after a redirect", and `browser/occasional_redirect_escapes_sowatch`.
