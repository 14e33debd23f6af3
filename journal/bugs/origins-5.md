# origins-5: a file that its only query selects is published as another file

Status: open

Found by a model testing origins. A playlist names `a.ts?language=de`, and the origin serves other bytes for `a.ts`. `publish` confirms those.

**Cause.** The file index has a path for each file, and no query.

**Options.** Refusing every query would refuse the common ones, which are tokens and cache versions. Comparing the responses with and without the query fails on playlists that repeat a token. The fix is to store each file's query beside the origins, and to send it.

**Test.** `OriginTitleTest.fileThatItsOnlyQuerySelectsIsNotPublishedAsAnother` is an expected failure.
