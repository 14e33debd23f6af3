# Testing the browser package's fixes

A model that had not written them read the changes since 0.4.0, and ran the built script against `sowatch cluster up` in Chromium 156 and Firefox ESR 153, with hls.js 1.7.4 and Shaka Player 5.3.8.

## Finds

All are fixed, and none is a regression.

| Bug | Kind |
|---|---|
| [ambiguous-title-urls](bugs/ambiguous-title-urls.md) | Wrong content |
| [native-playback](bugs/native-playback.md) | Unverified bytes, and a withdrawn title that plays |
| [prefixed-retry-url](bugs/prefixed-retry-url.md) | A failed fallback |

The test "gets the earlier signatures" could fail by chance: it advanced the page's clocks by 20 minutes, which timed out any read that was waiting. With an origin that answers after 1.5 s, it failed. It now stops the player during that step, passes with the same delay, and asserts the same.

## What held

One run each in Firefox, and in Chromium against a cluster of 0.4.0:

- hls.js's `progressive`, `startFragPrefetch`, `lowLatencyMode`, and CMCD in headers and queries. Shaka's low-latency mode, segment prefetch, CMCD in headers, `forceHTTP` and `forceHTTPS`.
- Playlists on an origin that name segments by absolute URLs or paths, with and without `url`.
- Two Shaka Players on one page.
- A withdrawal, a reload and an undo, on the same page and the next, in both players. A deleted name that is published again.
- A bypassed player stopped within 32 s of playback, once the account service had returned with a withdrawal.
- The script kept the peer id and the cache that the script of 0.4.0 had stored.

Three cases in Firefox first stayed `starting`. They shared storage with three other tabs, and passed alone: with `url`, a fifth instance has no storage, and reports `bypassed` only at the player's first request.

## Review

| Subject | Verdict |
|---|---|
| Changes to `browsers.test.js` | As strict as before: only its setup moved |
| [deleted-title-bypass](bugs/deleted-title-bypass.md) | The argument holds, since a page that reaches nobody cannot learn of a refusal. The fix needs an upgraded account service, which the file now says |
| [browser-redirects](bugs/browser-redirects.md) | It stays open, but "no browser API" was wrong. Chromium has one, which also blocks users behind a proxy. The expected failure allowed the private address by `--allow-host`, so the SDK would have contacted it too; it no longer does |
| [bypass-mixes-encodes](bugs/bypass-mixes-encodes.md) | It stays open. A fix is possible and untried: compare every segment that the player has loaded. The expected failure showed no wrong content, since its player got exactly one edition. It now shows segments of both |
| [reused-player](bugs/reused-player.md), [overridden-loader](bugs/overridden-loader.md) | Their promises failed for the first two finds above, and hold now |

## Untried leads

- Other versions of hls.js and Shaka, Safari, and FairPlay, for which Shaka selects `src=`.
- A player that loads `master.m3u8?title=2` without an instance, while the instance for `master.m3u8?title=1` is still open, should get the first title: a query may also be a renewed token.
- A CDN that needs cookies or headers fails the comparison after a bypassed start, so the player should stay bypassed.
- A remembered withdrawal of a replaced encode should block the fallback for its successor, until the next grant.
- A stale account service together with several tabs, and real NAT.
