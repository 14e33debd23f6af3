# second-format: a second format in a subdirectory is not published

Status: open

Found by a model testing publishing. With `manifest.mpd` and `hls/master.m3u8`, `publish` exits with 0, and the title has no HLS.

**Cause.** Only the first depth with a playlist is searched for entries.

**Failed attempt.** A search for each format took leftovers for parts of the title, and refused directories that had worked ([access-11](access-11.md)). I then only corrected the manual, and a reviewer objected that the omission harms users. The command now warns of it, which is no fix.

**Test.** `TitleSourceTest.masterPlaylistBelowAnMpdIsPublished` is an expected failure.
