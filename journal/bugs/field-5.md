# field-5: `publish` refuses valid HLS playlists

Status: fixed

Found by a model testing deployments and packagers' output. A comment or a blank line before a variant's URI, a date without a time zone and an `#EXT-X-DEFINE` variable were each refused.

**Cause.** `HlsReader` passed them to m3u8-parser, which is stricter than RFC 8216 and substitutes nothing.

**Fix.** The parser sees no comments, blank lines or dates, which name no file. Variables, imported ones too, are substituted before a reference is checked, so none can leave the directory. The published playlist is unchanged. A `QUERYPARAM` variable works only in a URI's query.

Two leads in the same reader were real. An empty WebVTT segment was refused; it is now accepted, while an empty media segment is still an error. And a key file over 4,096 bytes travelled in pieces, which peers store; it is now always in the manifest, and an error above 1 MiB.

**Cost.** A title with such a key file gets another digest, so publishing it again needs `--replace`.

**Test.** In `TitleSourceTest`, `validPlaylistsWithCommentsDatesAndVariablesAreAccepted`, `subtitleSegmentMayBeEmpty` and `keyFileIsNeverInAPiece` fail without the fix. On real processes, 0 of 4 packages were refused. Of 34 re-saved variants of two playlists and an MPD, 29 gave the same result, 3 empty files were refused, and 2 failed in the check's own driver.
