# field-2: an IPv6-only viewer could not start

Status: fixed

Found by a model following the deployment guide. The account service's name had an A and an AAAA record, and 0 of 3 viewers started.

**Cause.** The JDK's `HttpClient` connects only to the first address, and the JDK puts IPv4 first.

**Fix.** `MultiAddressClient` tries each address, for the account service and for HTTPS exchanges, and remembers the one that answered. The application's own client still handles the first address and any proxy.

| Way to reach another address | Verdict |
|---|---|
| The address in the URL, and the name in SNI | Rejected by reading: the JDK forbids setting `Host`, which breaks virtual hosts, and also accepts a certificate for the address alone |
| A resolver provider | Needs Java 18, and changes the application's whole JVM |
| A local CONNECT proxy | A listening socket in every application |
| Apache HttpClient, which takes an address and a name apart | Chosen |

A tester pointed out that the library logs headers, and so credentials, at debug level. Its connection class is replaced by one without logging; no test covers that.

**Cost.** The SDK has one more dependency, whose classes load only when a second address is used. For trackers' URLs, see [admin-addresses](admin-addresses.md).

**Test.** `MultiAddressClientTest`; three cases were run with the first address only, and failed. One checks that a certificate for the address alone is rejected. The reproduction passes.
