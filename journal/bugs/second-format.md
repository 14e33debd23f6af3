# second-format: a second format in a subdirectory is not published

Status: open

Found by a model testing publishing. With `manifest.mpd` and `hls/master.m3u8`, `publish` exits with 0, and the title has no HLS.

**Cause.** Only the first depth with a playlist is searched for entries.

**Failed attempt.** A search for each format took leftovers for parts of the title, and refused directories that had worked ([access-11](access-11.md)). I then only corrected the manual, and a reviewer objected that the omission harms users. A warning followed, which was no fix.

**Rejected.** Comparing durations: a leftover is usually an earlier encoding of the same film, and as a master playlist it would become the entry that `watch` prints.

**Fix.** The only master playlist in `hls/` beside the MPD is an entry too, and so is the only MPD in `dash/` beside the master playlist. Under any other name, a second format and a leftover are the same files, so the command names the one that it leaves out. The finder's script then still failed for a lone media playlist beside an MPD, which is now published too, after the MPD.

**No further fix is possible.** `manifest.mpd` with `apple/master.m3u8` and the same with `old/master.m3u8` can have equal bytes, and only the operator knows which belongs to the title. Publishing both delivers a leftover, and refusing both breaks directories that work.

**Cost.** Such a directory has a new digest, so publishing it again needs `--replace`. An invalid playlist in that subdirectory is now an error, as it is at the same depth.

**Test.** `TitleSourceTest.masterPlaylistBelowAnMpdIsPublished` was the expected failure, and now passes unchanged. `mpdBelowAMasterPlaylistIsPublishedFromItsFormatsDirectory` covers the other order and the leftovers, and `loneMediaPlaylistIsPublishedAfterAnMpd` failed before the second part.

**Second fix.** A master playlist or MPD that names only segments of the title, as CMAF packagers write, adds no content. It is now published from any subdirectory, after the first entry (`masterPlaylistOverTheSegmentsOfAnMpdIsPublishedFromAnyDirectory`).
The argument above remains for one with segments of its own. Its expected failure is `masterPlaylistWithItsOwnSegmentsIsPublishedFromAnyDirectory`.
