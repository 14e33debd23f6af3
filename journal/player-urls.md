# Resolving an origin's references as players do

**Problem.** Five bugs confirmed other content than a player gets from the origin: [origins-1](bugs/origins-1.md), [origins-2](bugs/origins-2.md), [nested-absolute-reference](bugs/nested-absolute-reference.md), [redirected-playlist-files](bugs/redirected-playlist-files.md) and [entry-playlist-query](bugs/entry-playlist-query.md). `publish` resolved references only to paths in the title, and had a separate guard for each way in which a URL can differ from its path.

**Design.** `OriginPackage` resolves each reference to its path and to the URL that a player requests: against the playlist's URL after redirects, through every `BaseURL`. `PlayerRequests` compares that URL with the one that viewers derive from the path.

| The two URLs | What `publish` does |
|---|---|
| Are equal, or a redirect leads from one to the other | Reads the file once |
| Differ only in percent-encoding | Compares the length and the first KiB |
| Differ otherwise | Hashes the player's file, and verifies the viewers' against those hashes |
| The player's is refused without the published query, or without the token that a redirect adds | Uses the viewers' URL, since the application or the CDN supplies that token to players |

**Options.**

- Storing each file's URL would accept more layouts. It changes the manifest for every viewer, and stores redirects that may be signed or temporary.
- Serializing the MPD from its parsed form would simplify the rewriting of absolute references, but changes the digest of every published title. `PlaylistRewriter` puts a placeholder in the text instead, and fills it in once the reader knows the base.
- I first compared only the first KiB with and without the published query, to read a title once. The generated test, whose files differ in their last byte, failed. It then found that the comparison was skipped after a redirect.
- Correct relative references were not enough. ffmpeg resolves a nested relative `BaseURL` against the MPD, so 5 of 48 generated titles played from the origin and not through Sowatch. `BaseUrlMerger` now leaves one base URL in each such chain. Only those MPDs are serialized again, and get a new digest.

**Cost.** A title is read twice if its published URL has a query that the origin does not require. An origin that does require it refuses up to 32 requests for each directory and extension. Each playlist is read twice, and each file's first KiB once more.

**Tests.** `OriginLayoutTest` generates 100 layouts, and compares a player of 20 lines on the origin and through a viewer. The system test `origins/random_layouts` does so with ffmpeg, as separate processes.
