# Which requests of a player go through Sowatch

The package assumed one title for each player, one loader option, and that `url` lies in the title's root. Five bugs came from that: [reused-player](bugs/reused-player.md), [overridden-loader](bugs/overridden-loader.md), [subdirectory-url](bugs/subdirectory-url.md), [bypass-mixes-encodes](bugs/bypass-mixes-encodes.md) and [shaka-key-request](bugs/shaka-key-request.md).

## Several instances on one player

| Option | Outcome |
|---|---|
| Throw at a second attachment | Rejected: one player for many loads is how Shaka is meant to be used |
| The latest instance gets every request | Rejected: a page that attaches the next episode early would get its segments under the first one's playlist |
| Each URL goes to the instance whose title has it | Not enough: [two titles can have equal URLs](bugs/ambiguous-title-urls.md). It needs a placeholder host for each instance. An instance without a manifest gets the unclaimed URLs, so that a refusal also stops a bypassed player |
| That, but first the instance whose `url` the player is loading | Chosen |

## hls.js

| Option | Outcome |
|---|---|
| Give the page's loader a `blob:` URL of the verified bytes, so that its processing still runs | Rejected: CMCD and token loaders add a query, and a `blob:` URL with a query does not load |
| Wrap `loader`, `pLoader` and `fLoader`, with setters for later changes | Chosen. A class that extends Sowatch's loader is left alone, which is how a page sees the title's bytes |

## Shaka Player

The package used a request filter that gave each URL a scheme of its own. Shaka 5.3.8 selects the scheme's plugin before its filters run, so the first attempt of **every** request failed, and only the retry reached Sowatch. With `maxAttempts: 1`, nothing played.

| Option | Outcome |
|---|---|
| Keep the filter | Rejected: the above, and other filters can change the URL first, or remove it |
| Register a plugin for `http` and `https` | Rejected: it replaces the page's own plugin for every player, or is replaced by it |
| Wrap `request` of the player's networking engine | Not enough: each load has another engine for its playlists |
| Wrap `request` on the prototype | Chosen. Other URLs pass unchanged. The URL has the prefix `sowatch:` only while Shaka selects and calls the plugin |

## Taking over after a bypassed start

| Option | Outcome |
|---|---|
| Never take over | Rejected: a start of over 3 s would cost the whole session its verification and its peers |
| Compare the playlists | Not enough: two encodes with the same settings have equal playlists |
| Take over only if `url` is an origin of the title | Not enough: titles on servers have none |
| That, or else compare the playlists and one read of each track | Used first. It passes two editions that differ in one scene, and [an origin that redirects](bugs/redirected-start.md) |
| Request again all that the player has loaded, up to 16 segments, compare it, and refuse playlists that redirect | Used next. It [needs the CDN](bugs/return-needs-cdn.md), which may [answer differently](bugs/occasional-redirect.md) the second time |
| The same checks on the final URL and the hash of the player's own responses | Chosen. It costs a SHA-256 of each bypassed response, and saves the second download from the CDN |

## The bundle's size

These fixes, with the SDK's rules for stale answers and origins, took the script from 118.3 to 122 kB in gzip, so the limit rose from 120,000 to 124,000 bytes.
Eight other settings of Terser saved at most 13 bytes, and later `sequences=false,hoist_funs` 320. Shortening 133 private names saved 660. The compiled agent is 104 kB by itself. The fixes of [the later test](testing-browser-fixes.md) brought the script to 123.2 kB.
