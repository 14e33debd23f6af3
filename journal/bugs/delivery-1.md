# delivery-1: `publish` omits whole renditions of an HLS title

Status: fixed

Found by a model testing the fixes of titles and servers. With an `#EXT-X-RENDITION-REPORT`, the command exited with 0, and every segment of the reported rendition got 404. An interstitial's segments were missing too.

**Cause.** A playlist that a media playlist named was added as a plain file, and later skipped as already read.

**Fix.** Every playlist that an attribute names is read, a master playlist too, and so are the assets of an `X-ASSET-LIST`.

**Cost.** Such a title gets another digest, and needs `--replace`. A reported rendition that is missing or live is now an error.

**Test.** `TitleSourceTest.playlistThatAMediaPlaylistNamesIsPublishedWithItsSegments` fails without the fix. The reproduction on real processes now passes.
