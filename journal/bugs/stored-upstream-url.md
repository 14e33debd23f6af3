# stored-upstream-url: after an upgrade, `map show` prints the token in an ALTO server's URL

Status: fixed

Found by a model [testing the operator's tools](../testing-operations-0.5.md). A cluster of dc6fd203 followed a directory whose URL had a token in its query. After the upgrade, `map show` and `map history` printed the whole URL. The changelog says that `map show` gives only a URL's scheme, host and port.

**Cause.** dc6fd203 stored the whole URL in each followed version's description. The fix of [url-secret](url-secret.md) redacts a stored status in `MapStatus.Upstream`, but not `VersionInfo.description`. `MapReplica` also logs that description when it activates such a version.

**Fix.** `VersionInfo` reduces the URLs in the description of a followed version to their origins, wherever it is read from. The map files keep the text until the retention deletes them.

**Tests.** `MapStoreTest` and `maps/history_quotes_upstream_url`.
