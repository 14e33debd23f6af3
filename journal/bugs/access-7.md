# access-7: `publish` omits playlists that do not end in `.m3u8`

Status: fixed

Found by a model testing publishing and servers. Such packages were published with exit status 0 and without their segments.

**Cause.** Only `.m3u8` counted as a playlist, although RFC 8216 allows `.m3u`, and any name for an I-frame playlist.

**Fix.** `.m3u` counts too, and the tag decides for I-frame and image playlists. A directory's `.m3u` files are entries only if it has no other, since desktop players write them too.

The rest of that report is [second-format](second-format.md).

**Test.** `TitleSourceTest.playlistsMayHaveOtherExtensions` fails without the fix.
