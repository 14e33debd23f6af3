# Testing the fixes of `publish`

A model that had not written them read the changes since 92c502a9, and compared both releases. [The design](player-urls.md) describes those changes.

## Finds

| Bug | Kind | New since 92c502a9 |
|---|---|---|
| [redirected-last-segment](bugs/redirected-last-segment.md) | Wrong content | Yes |
| [partly-required-query](bugs/partly-required-query.md) | Wrong content | No |
| [unchecked-playlist-structure](bugs/unchecked-playlist-structure.md) | Damaged input is accepted | Yes |
| [endless-throttled-read](bugs/endless-throttled-read.md) | Hang | Yes |
| [colon-in-reference](bugs/colon-in-reference.md), [text-file-refused](bugs/text-file-refused.md) | Valid input is refused | Yes |

All are fixed. Each showed once with separate processes and once in its JUnit test, except for the playlists' structure, which was compared within one process.

## What held

- 18 system tests of origins and playlists passed before these fixes, among them the script of each fixed bug that has one.
- 15 runs of system tests and the comparison below passed again after them.
- Both releases published 11 titles from nginx: ffmpeg's TS with AES-128, single-file fMP4, WebVTT, TTML, DASH timelines, templates and indexed files, and WebM. None was taken for an error page, and 10 kept their digest. The other had an absolute `BaseURL` above a relative one.
- ffmpeg got the origin's video packets for four of them through the viewers of both releases.
- The first fixes' new cases in `OriginLayoutTest`, `TitleSourceTest`, `SharedFileTest`, `OriginSignerTest` and `OriginClientTest` fail on 92c502a9. Only `redirectThatSignsEachFileIsFollowed` passes there, as a guard against a regression should. `FileKindTest` and `PlaylistRewriterTest` need new classes.

## Review

| Subject | Verdict |
|---|---|
| `PlaylistRewriterTest` in place of `AbsoluteReferencesTest` | As strict: the same ten cases |
| `signInPageIsNotPublishedAsASegment` | Unchanged but for its annotation |
| Removing m3u8-parser | Not justified: no attempt to keep it was recorded, and a filter suffices. It is back. One test's `#EXT-X-MEDIA` got the required attributes, with the same assertion |
| [stored-query](bugs/stored-query.md) | The argument holds: a viewer that requests the origin must know a query that it accepts |
| [second-format](bugs/second-format.md) | The argument holds: equal bytes can be a format or a leftover. The case remains and is a known issue, so its status is now open |
| The changelog's new digests | Too narrow. An absolute `BaseURL` above a relative one also changes the digest |
| `--private-query` | It also refuses a title whose playlists have a parameter's value of 8 or more characters that is no secret, as with `?asset=big_buck_bunny`. 92c502a9 published that. The refusal stays, since nothing shows which value is secret |

## Untried leads

- An outage of about 2 s during the requests without the published query counts as a refusal, and skips their comparison. In a long title, the same outage should fail the command.
- With `--private-query`, viewers also lose a parameter that selects the file, and nothing checks that at publishing.
- A merged MPD loses its outer `BaseURL` for a period that `xlink:href` replaces.
- Shaka Packager's and Bento4's output, real S3, and browsers were not used.
