# origins-2: a redirected playlist was published with the files beside its old URL

Status: fixed

Found by a model testing origins. `/latest/film.m3u8` redirected to `/v2/film.m3u8`. A player reads `/v2/a.ts`, but `publish` read `/latest/a.ts`, and confirmed the title if such a file existed.

**Cause.** References were resolved against the URL before the redirect.

**Fix.** If a playlist with relative references is redirected to another directory, its first file must be redirected too. Otherwise `publish` asks for the redirect's target. Storing that target instead was rejected, since it may be signed or temporary.

[redirected-playlist-files](redirected-playlist-files.md) replaced that check.

**Test.** `OriginTitleTest.playlistThatIsRedirectedWithoutItsFilesIsRefused` failed without the fix.
