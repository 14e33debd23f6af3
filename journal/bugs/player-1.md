# player-1: a server closed a running manifest download as idle

Status: fixed

Found by a model testing the SDK and `watch`. At the connection limit, beside 300 idle connections, a title did not open.

**Cause.** Only a piece's upload marked its connection as busy.

**Fix.** A manifest does too.

**Cost.** Downloads of manifests beyond half of the connection limit still count as idle. They need no slot, and otherwise slow readers could exclude every new connection.

**Test.** `DirectPathTest.manifestsKeepAtMostHalfOfTheConnectionsFromEviction` failed without the fix. The reproduction passes.

**Remaining limit.** At its connection limit, a server protects manifest downloads on only half of its connections.
