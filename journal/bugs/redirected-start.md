# redirected-start: a player that started from a redirecting origin played on after a withdrawal

Status: fixed

Found by a model testing the browser package. The page said `active`, while every segment came unverified from the host to which `url` redirects. 92c502a9 said so too, but stopped at the withdrawal.

**Cause.** If `url` was an origin of the title, a bypassed start was assumed to leave the player on the title's URLs. Any other URL was then taken for other content, and left alone.

**Fix.** Every bypassed start leaves the player in doubt, until a segment has come through Sowatch. Meanwhile the state is `bypassed`, and a refusal fails all of the player's requests. A playlist that was redirected prevents the takeover, which the page reads from [the player's own response](occasional-redirect.md).

**Rejected.** Learning the redirect's target by a request of our own: a CDN may choose another host or token for each request.

**Cost.** A redirected player uses no peers for as long as its instance lasts.

**Tests.** `web/test/players.test.js`, "is bypassed after a start from an origin that redirects", and `browser/redirected_start_escapes_sowatch`.
