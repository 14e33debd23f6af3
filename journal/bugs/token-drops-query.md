# token-drops-query: a title whose query selects its file never plays with `origin_signing`

Status: fixed

Found by a model testing titles on origins. `film?language=de` was published, and viewers requested `film?token=...`.

**Cause.** A token or an S3 signature replaced the whole published query.

**Fix.** A token replaces only the parameters of its own names. An S3 signature replaces an earlier signature, and covers the other parameters, such as `versionId`.

**Cost.** A stored token with other parameter names than those of `query_file` now reaches viewers, as the manual always said. Publish such a title again with `--private-query`.

**Test.** `OriginSignerTest`, and the system test `origins/token_replaces_published_query`.
