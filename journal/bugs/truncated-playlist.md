# truncated-playlist: `publish` confirms half of a playlist as the whole title

Status: fixed

Found by a model [testing the clients and connectors](../testing-clients-0.5.md). `publish URL` exits with 0, and viewers get 10 of 20 segments, under a playlist without `#EXT-X-ENDLIST`. By the code, `--replace` then deletes the complete predecessor after its retention.

**Trigger.** A media playlist with `#EXT-X-PLAYLIST-TYPE:VOD` is cut at the end of a line. In the test, a packager behind nginx sends no `Content-Length`, and closes one connection early. By the code, a truncated local file does the same.

**Cause.** `HlsReader.addSegments` refuses a playlist without `#EXT-X-ENDLIST` as "live or incomplete" only if its type is not `VOD`. `OriginPublisher.checkOrigins` reads pieces again, but no playlist.

**Fix.** Every media playlist needs `#EXT-X-ENDLIST`. A master playlist has no last tag, so each playlist on an origin is read twice, and both must have as many lines.

**Cost.** A complete `VOD` playlist without that tag is refused too, since it has the same bytes as a truncated one.

**Test.** `TitleSourceTest.badOutputGetsAClearError` and `OriginLayoutTest.masterPlaylistThatEndsEarlyOnceIsRefused`. Before the fix, the system test `origins/truncated_playlist_is_published` failed in 2 of 2 runs, and passed in 1 of 1 with `--control`.
