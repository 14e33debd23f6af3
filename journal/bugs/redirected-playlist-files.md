# redirected-playlist-files: a redirected playlist is published with an earlier version's segments

Status: fixed

Found by a model testing titles on origins. The playlist was redirected to `v2/`, and `publish` confirmed the files beside its old URL. It took a second redirect of every request, or one absolute reference.

**Cause.** The fix of [origins-2](origins-2.md) asked only whether the first file was redirected, not where to, and skipped playlists that had been rewritten.

**Fix.** Each file is compared with the one at the URL that a player requests. See [the design](../player-urls.md).

**Test.** `OriginLayoutTest`, and the system tests `origins/redirected_playlist_names_other_files` and `origins/random_layouts`.
