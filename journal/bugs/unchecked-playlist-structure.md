# unchecked-playlist-structure: damaged playlists are published, and valid ones are refused

Status: fixed

Found by a model [testing the fixes of `publish`](../testing-publish-fixes.md). A master playlist that ended inside `#EXT-X-MEDIA` was published without its audio. A media playlist without `#EXT-X-TARGETDURATION` was accepted too. An attribute `X-ICON-URI` was read as a playlist's URI. 92c502a9 had none of these faults.

**Cause.** The first fix of [playlist-number-formats](playlist-number-formats.md) replaced m3u8-parser with code that checked no structure, and matched attributes by the end of their names.

**Fix.** The library is back. `HlsParser` gives it only the tags and attributes that locate or time a file, and fixed values for the other required ones.

| Option | Result |
|---|---|
| The library's lenient mode | It skips only unknown tags and attributes, and has no other setting. `4.0`, ` 3`, `vod`, ` 10@0` and `AES-256` still throw |
| No library (5c2707f7) | 20 of 72 test playlists had another outcome than at 92c502a9 |
| The library after a filter | 6 of 72 |

One of those six is the refusal of [truncated-playlist](truncated-playlist.md). The others are now accepted: attributes after an `#EXTINF` duration, two with text after `#EXTM3U`, a key without `METHOD`, and an unknown tag before a variant's URI.

**Test.** Three cases of `TitleSourceTest.badOutputGetsAClearError`, and `attributeMayHaveAFormThatOnlyPlayersKnow`.
