# outage-3: a dead pooled connection blocked descriptors for 20 s

Status: fixed

Found by a model testing outages. With only the established connections dropped, `openTitle` threw after 20 s, and a searching viewer waited 21 s for a new server.

**Cause.** The account client made one attempt for each address, on the pooled connection.

**Fix.** It repeats an unanswered request after 2 s and 6 s. The first connection is busy, so each repetition gets another, and a response closes the unanswered ones. A repetition counts only with status 200, 401, 404 or 410, since a busy service or a [proxy](reuse-1.md) may refuse it and still answer the original.

**Cost.** A service that takes over 2 s gets a request twice, and over 6 s three times, which [repeated-requests](repeated-requests.md) limits. The second repetition uses a new connection, since a pool may have any number of dead ones. Behind a proxy, it uses a copy of the JDK's client, with an empty pool; at first it did not, and three dead connections timed a request out.

**Test.** `MultiAddressClientTest.unansweredRequestIsRepeatedOnAnotherConnection` and `requestOutlastsAPoolOfDeadConnections` failed without the fix. `requestOutlastsAPoolOfDeadConnectionsToAProxy` covers the proxy. In the reproduction, `openTitle` took 2.0 s and the searching viewer waited 3.2 s.
