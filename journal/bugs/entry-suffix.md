# entry-suffix: a player got a rendition's playlist in place of the master playlist

Status: fixed

Found by a model testing the browser package. With the `url` `/1/index.m3u8` and a rendition `1/index.m3u8`, the film played without a picture. The fix of [subdirectory-url](subdirectory-url.md) caused it.

**Cause.** The entry was the file with the longest path that ends `url`.

**Fix.** Under an origin's directory, the path is known. Otherwise, if several paths end `url`, the page reads `url` and takes the file that equals it, or else the shortest path.

**Cost.** One request in that case only, [in the first session](entry-changes.md). If it fails, a `url` that names a rendition gets the master playlist.

**Tests.** `web/test/players.test.js`, "gets the playlist ... if the paths of two end its url", and `browser/directory_name_selects_rendition`.
