# overridden-loader: with hls.js's `cmcd`, no byte is verified and a withdrawn title plays

Status: fixed

Every byte came from `url` while the state was `active`, or `refused`. A model reading the code predicted it, and a model testing the package confirmed it.

**Cause.** `attachHls` replaced only `config.loader`. hls.js prefers `pLoader` and `fLoader`, which `cmcd` sets, and builds the players of interstitials from `userConfig`. In Shaka, the page's request filters could change the URL or remove Sowatch's filter.

**Fix.** All three options are wrapped, also when they are set later, and so are those of `userConfig`. Shaka's requests are routed before any filter. A page's own `pLoader` or `fLoader` no longer sees the title's files, unless it extends `hls.config.loader` after `attachHls`. See [browser-routing](../browser-routing.md), and [native-playback](native-playback.md) for Shaka's other way around Sowatch.

**Tests.** `web/test/players.test.js`, `system-tests/browser/cmcd_bypasses_sowatch.py`.
