# origins-5: a file that its only query selects is published as another file

Status: fixed

Found by a model testing origins. A playlist names `a.ts?language=de`, and the origin serves other bytes for `a.ts`. `publish` confirmed those.

**Cause.** The file index has a path for each file, and no query.

| Option | Result |
|---|---|
| Refuse every query | Refuses the common ones, which are tokens and cache versions |
| Compare lengths or samples | Misses two languages of constant-rate audio |
| Store each file's query, and send it | Puts tokens that expire into manifests, and changes every client |
| Hash the title with the queries, as a player reads it, then read those files again without them | Chosen. Playlists are in the manifest, so they may differ. A title with queries is read twice |

An S3 signature covers the query, so none is sent with one. There only `versionId` selects, and it is refused.

**Tests.** The three cases of `OriginTitleTest` whose query selects a file or a playlist.
