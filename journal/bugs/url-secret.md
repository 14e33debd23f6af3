# url-secret: a refused renewal looked like an outage, and errors quoted the URL's token

Status: fixed

Found by a model trying the product behind a proxy that takes a token in the account URL's path. When the proxy refused the token in mid-playback, a read waited 60 s and got 502. The body and the log had the whole URL.

**Cause.** `TitleGrant` retried every failure but 410 as an outage. Each message formatted its own URL.

**Fix.** A 403, or a 401 that a new credential gets too, is an `AccessRefusedException`. Running and later reads fail with it, and the gateway answers 403. Renewals continue, and the first success ends the refusal.
A 401 that is marked stale stays an outage, because that service may have missed a key rotation.

`Urls` is now the one place that formats a URL for a message, and it keeps only the origin. The same kind of leak was in six other places: the errors for a mistyped option or configuration value, the admin client's errors,
an ALTO server's URL in logs and `map show`, a playlist's signed URL in the errors of `publish`, a proxy's error body that repeats the path, and Apache HttpClient's debug log.

**Options.** Playing on until the pass expires would tolerate a proxy that answers 403 while its service is down, but a refused user would keep the title for up to 40 minutes. Closing the title, as a withdrawal does, would make one such 403 permanent.
So reads fail at once, and recover. Redacting only the query, as most HTTP libraries do, misses tokens in paths.

**Tests.** `AccessRefusalTest`, `UrlsTest`, `PlayerGatewayTest.refusalIsAnsweredWith403BeforeAndDuringARead`, `AdminApiTest.errorsDoNotQuoteTheSecretsOfAUrl` and `UpstreamConnectionTest.errorsAndStatusQuoteOnlyTheOrigin`.
