# bypass-mixes-encodes: a page gets a new encode's segments under the old playlist

Status: fixed

The page started from `url` during an outage of the account service, and the title was replaced before the service returned. A model testing the browser package found it.

**Cause.** The first session opened the title by name, although the player already had playlists from elsewhere.

**Fix.** After such a start, `EncodeCheck` compares the player's playlists, and the next read of each track, with the bytes at `url`. After a difference the player stays bypassed. It costs one more download of a segment for each track, unless `url` is one of the title's origins. [browser-routing](../browser-routing.md) has what the comparison cannot tell apart.

**Tests.** `web/test/players.test.js`, `system-tests/browser/replacement_after_bypassed_start.py`.
