# record-1: a title does not open beside a server that its descriptor lacks

Status: fixed

Found by a model auditing playback under faults. A shard changed its leader while server 2 was down. Server 2 returned, server 1 hung, and the tracker paused for 1.5 s as a viewer opened the title. `openTitle` failed after 20 s; a second call worked.

**Causes.** A new leader names only servers that it has heard, and the account service cached only that partial list. The manifest's download, unlike the search for a piece, never asked for a new descriptor. A playing viewer does ask, but during a tracker outage got the same partial list.

**Fix.** While no server delivers the manifest, the descriptor is renewed every 2 s, and its new servers are asked. A withdrawal that a renewal shows throws `TitleWithdrawnException`. The account service keeps up to 64 servers that later answers omitted (`TitleServers`), and appends them to a result that is over 1 s old.

**Cost.** If every server refuses, `openTitle` fails 5 s later. During an outage, a drained or retired server can be a viewer's last choice. A server is still unknown if no answer to that account service has named it.

**Tests.** `StaleDescriptorTest`, `ManifestFetcherTest.serverOfARenewedDescriptorIsAsked` and `LocationOutageTest.omittedServerIsNamedOnlyDuringAnOutageAndOnAnUnusedEndpoint` fail without the fix.

**Remaining limit.** During a tracker outage, a drained server can be a viewer's last choice.
