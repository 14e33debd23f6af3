# active-without-playback: the player page says "Sowatch is active" beside a frozen video

Status: fixed

It happened with a DASH title, and after the loss of all servers. A model testing the page of `cluster up` found it.

**Cause.** The page did not listen for the player's errors.

**Fix.** It shows them, above the video, until a segment has loaded.

**Tests.** `web/test/players.test.js`.
