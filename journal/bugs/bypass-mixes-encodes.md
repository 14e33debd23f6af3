# bypass-mixes-encodes: a page gets a new encode's segments under the old playlist

Status: open

The page started from `url` during an outage of the account service, and the title was replaced before the service returned. A model testing the browser package found it.

**Cause.** The first session opened the title by name, although the player already had playlists from elsewhere.

**Fix.** After such a start, `EncodeCheck` compares the player's playlists, and the next read of each track, with the bytes at `url`. After a difference the player stays bypassed. It costs one more download of a segment for each track, unless `url` is one of the title's origins. [browser-routing](../browser-routing.md) has the options.

**What remains.** An edition with equal playlists and an equal compared segment in each track passes. If it differs both in a segment that the player has loaded and in a later one, the viewer sees parts of each edition. Comparing every segment that it has loaded would close this, but downloads each of them twice more.

**Tests.** `web/test/players.test.js`, `system-tests/browser/replacement_after_bypassed_start.py`. The case "edition" in the first shows what remains, and fails once that is fixed.
