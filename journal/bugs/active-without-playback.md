# active-without-playback: the player page said only "active" beside a frozen video

Status: fixed

A model trying the pages opened a DASH title, and killed all servers during playback.

**Cause.** The page showed only Sowatch's state. Once it also showed the errors of hls.js, those still came only after a request's timeout.

**Fix.** It also says when playback waits for data, and shows the video element's errors.

**Tests.** `web/test/pages.test.js`, and `web/test/players.test.js` for the DASH title.
