# playlist-number-formats: playlists that players accept are refused for a number's form

Status: fixed

Found by a model testing cases from other projects' bug reports. `#EXT-X-TARGETDURATION:4.0` gave `For input string: "4.0"`.

**Cause.** m3u8-parser converts every tag strictly, also those that Sowatch does not use.

**Fix.** `HlsParser` gives the library only the values that locate or time a file. A first fix removed the library, which caused [unchecked-playlist-structure](unchecked-playlist-structure.md).

**Test.** `TitleSourceTest.tagMayHaveAFormThatOnlyPlayersKnow`, and the system test `field/playlist_number_formats`.
