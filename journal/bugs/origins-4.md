# origins-4: a playlist without its extension was published as a video file

Status: fixed

Found by a model testing origins. `publish` confirmed a title of 209 bytes, which no player could play.

**Cause.** Only the URL's extension selects the format.

**Fix.** `publish` refuses a single file on an origin that starts like an HLS playlist or an MPD.

**Test.** `OriginTitleTest.playlistWithoutItsExtensionIsRefused` failed without the fix.
