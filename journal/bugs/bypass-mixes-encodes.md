# bypass-mixes-encodes: a page gets a new encode's segments under the old playlist

Status: fixed

The page started from `url` during an outage of the account service, and the title was replaced before the service returned. A model testing the browser package found it.

**Cause.** The first session opened the title by name, although the player already had playlists from elsewhere.

**First fix.** After such a start, `EncodeCheck` compared the player's playlists, and the next read of each track, with the bytes at `url`. An edition with equal playlists passed if it differed only in other segments.

**Fix.** It compares everything that the player has loaded by itself since the entry, so what the viewer has seen is the title's. After a difference the player stays bypassed. [browser-routing](../browser-routing.md) has the options.

**Cost.** Unless `url` is one of the title's origins, those segments are read from the title while the player waits. After more than 16, it stays with `url`. A bypassed player has its own buffer limit, so that is common on a fast link.

**Tests.** `web/test/players.test.js`, whose case "edition" was the expected failure, and `system-tests/browser/replacement_after_bypassed_start.py`.
