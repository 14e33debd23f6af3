# playlist-number-formats: playlists that players accept are refused for a number's form

Status: fixed

Found by a model testing cases from other projects' bug reports. `#EXT-X-TARGETDURATION:4.0` gave `For input string: "4.0"`.

**Cause.** m3u8-parser converts every tag strictly, also those that Sowatch does not use.

**Fix.** `HlsSegments` reads only the tags that locate or time a segment, and its errors name the tag. The library is gone.

**Test.** `TitleSourceTest.tagMayHaveAFormThatOnlyPlayersKnow`, and the system test `field/playlist_number_formats`.
