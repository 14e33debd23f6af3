# echoed-private-query: a private query reaches viewers and backups through the playlists

Status: fixed

Found by a model testing titles on origins. The CDN appended the request's token to each reference.

**Cause.** `--private-query` removed the query only from the origins' URLs.

**Fix.** With that option, references to the title's files lose their queries, which viewers ignore. That also covers tokens that the CDN derives from the publisher's. If a private value remains, as in a path or a key server's URL, the title is refused.

**Cost.** Such a title has a new digest, so publishing it again needs `--replace`. Earlier manifests and backups keep the token, so revoke it. A derived token in a key server's URL is not recognized.

**Test.** `OriginLayoutTest.echoedPrivateQueryIsRemovedOrRefused`, `PlaylistRewriterTest`, and the system test `origins/private_query_reaches_viewers`.
