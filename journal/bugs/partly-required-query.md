# partly-required-query: segments that the published query selects are confirmed if the playlists require that query

Status: fixed

Found by a model [testing the fixes of `publish`](../testing-publish-fixes.md). With `master.m3u8?token=1&language=de`, the origin refused only playlists without the token. Players got the default segments, and `publish` hashed the German ones, as 92c502a9 did.

**Cause.** One refusal without the query ended the comparison for the whole title.

**Fix.** It ends the comparison only for files with the same directory and extension. Trying every file would send a refused request for each segment of a protected title.

**Cost.** Up to 32 refused requests for each directory and extension. Segments that need no token are read twice.

**Test.** `OriginLayoutTest.queryThatSelectsSegmentsIsRefusedAlsoIfPlaylistsRequireIt`.
