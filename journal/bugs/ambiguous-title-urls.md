# ambiguous-title-urls: attaching the next title changes the segments of the current one

Status: fixed

With the `url`s `/play?id=1` and `/play?id=2`, both titles have `/index10.ts`. Once the second instance was attached, or preloaded in Shaka, the player got its segments under the first title's playlist. A next instance that was refused also stopped a current title that was bypassed. A model testing the browser package's fixes found it; 0.4.0 plays the wrong segments too.

**Cause.** `Router` chose by the request's URL alone, and preferred the latest instance.

**Fix.** The instance whose `url` the player is loading comes first, and only it gets the URLs that no instance is known to have. That URL is the latest manifest request of an hls.js player, the asset of a Shaka Player, or the first request of a load's own networking engine.

**Tests.** "with a url in the same directory" and "stays bypassed" in `web/test/players.test.js`.
