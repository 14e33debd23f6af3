# ids-8: an MPD in `dash/` beside a lone media playlist was not published

Status: fixed

Found by a model that tried to break [second-format](second-format.md). `publish` exited with 0, and its warning recommended the layout that it had just ignored.

**Cause.** `dash/` was searched only beside a master playlist.

**Fix.** It is searched beside a lone media playlist too. My first version made the MPD the first entry, as at the same depth. That changed the URL that `watch` prints, and the reproduction failed, so the playlist stays first.

**Cost.** Such a directory has a new digest, so publishing it again needs `--replace`.

**Test.** `TitleSourceTest.mpdBelowALoneMediaPlaylistIsPublishedFromItsFormatsDirectory` fails without the fix.
