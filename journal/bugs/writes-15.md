# writes-15: a `master.m3u` above `.m3u8` renditions was published without audio

Status: fixed

Found by a model testing publishing, backup and restore. `publish` exited with 0, and the title had one video rendition.

**Cause.** The fix of [access-7](access-7.md) used `.m3u` files only if there was no other playlist, so a lone `.m3u8` media playlist won.

**Fix.** An `.m3u` master playlist at or above its depth wins over a media playlist. A desktop player's list, also one that is not UTF-8, is still ignored.

**Test.** `TitleSourceTest.m3uMasterPlaylistPrecedesM3u8MediaPlaylists` failed before the fix.
