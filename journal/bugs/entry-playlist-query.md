# entry-playlist-query: a rendition that is named by the master playlist's path and a query is dropped

Status: fixed

Found by a model testing titles on origins. The player got the master playlist in place of `index.m3u8?track=video`.

**Cause.** The rule that a path has one query did not include the published URL.

**Fix.** The published URL is the entry's URL like any other, so the title is refused.

**Test.** `OriginLayoutTest.playlistThatIsNamedByTheEntrysPathAndAQueryIsRefused`, and the system test `origins/self_named_playlist_is_dropped`.
