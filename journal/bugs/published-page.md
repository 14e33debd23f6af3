# published-page: `publish URL` confirms a sign-in page as the film

Status: open

Found by a model [testing inputs](../testing-inputs.md). The origin redirected `film.mp4` to a sign-in page, or answered a mistyped name with its start page and status 206. `publish` registered those 3 kB without a warning, which an unknown duration causes only beyond one piece.

**Fixed for single files.** The check of a single file's first KiB, which already refused playlists, also refuses HTML. `Content-Type` would not do: origins that label media as `text/html` work. A page in place of an HLS or DASH segment is not detected.

**Test.** `OriginTitleTest.signInPageIsNotPublishedAsAMediaFile`. `signInPageIsNotPublishedAsASegment` is the expected failure for segments.
