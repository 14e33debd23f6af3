# entry-changes: an open player got another rendition's segments after the page joined again

Status: fixed

Found by a model testing the browser package. A title had `index.m3u8` and `dubbed/index.m3u8`, each beside segments with the same names, and `url` named the second. After a sleep, with the CDN down, the player got the first directory's segments in the state `active`. The fix of [entry-suffix](entry-suffix.md) caused it.

**Cause.** Each session read `url` to choose between the two paths, and took the shorter one after a failure. The entry's path is the base of all other URLs.

**Fix.** An instance keeps its first session's entry.

**Tests.** `web/test/takeover.test.js`, "keeps the entry", and `browser/entry_changes_between_sessions`.
