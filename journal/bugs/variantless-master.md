# variantless-master: a master playlist without a variant gets a parser's error

Status: fixed

Found by a model testing publishing. ffmpeg writes such a playlist when it knows no bitrate, and `publish` said "Cannot build MediaPlaylist".

**Cause.** It was parsed as a media playlist.

**Fix.** The error says that the playlist has no variant, and names ffmpeg's options.

**Test.** `TitleSourceTest.badOutputGetsAClearError` and `masterPlaylistWithoutAVariantIsNamedBesideItsMediaPlaylist`.
