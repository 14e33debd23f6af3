# throttled-publish: a title cannot be published from an origin with a rate limit

Status: fixed

Found by a model testing titles on origins. At 100 requests a second, every attempt to publish 1,800 segments ended with status 429.

**Cause.** A read had four attempts within 1.75 s, ignored `Retry-After`, and repeated all files of its piece.

**Fix.** After status 429 or 503, `publish` waits for `Retry-After`, up to a minute, and repeats single files. Such attempts do not count while other reads succeed.

**Test.** `OriginLayoutTest`, and the system test `origins/throttling_origin_fails_publishing`.
