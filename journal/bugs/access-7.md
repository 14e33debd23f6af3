# access-7: `publish` omits `.m3u` playlists, or one of two formats

Status: fixed

Found by a model testing publishing and servers. Each of four valid packages was published with exit status 0 and without some of its files.

**Cause.** Only `.m3u8` counted as a playlist, although RFC 8216 allows `.m3u`, and any name for an I-frame playlist. The search for entries stopped at the first depth with either format, and ignored a media playlist beside an MPD.

**Fix.** The tag decides for I-frame and image playlists, and each format is searched on its own. The shallower entry is the one that `watch` prints, so that a trailer in a subdirectory does not displace the film. A directory's `.m3u` files count only if it has no other entry, since desktop players write them too.

**Cost.** Such a title has a new digest. A second format with several entries is now an error that names them.

**Tests.** `TitleSourceTest.playlistsMayHaveOtherExtensions` and `mediaPlaylistBesideAnMpdIsPublishedSecond` fail without the fix. The reproduction passes.
