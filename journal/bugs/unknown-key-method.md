# unknown-key-method: keys of `AES-256` or `SAMPLE-AES-CENC` are refused

Status: fixed

Found by a model testing cases from other projects' bug reports. The error was "No enum constant".

**Cause.** m3u8-parser converts every tag strictly, also those that Sowatch does not use.

**Fix.** `HlsParser` gives the library only the values that locate or time a file. A first fix removed the library, which caused [unchecked-playlist-structure](unchecked-playlist-structure.md).

**Test.** `TitleSourceTest.tagMayHaveAFormThatOnlyPlayersKnow`, and the system test `field/unknown_key_method`.
