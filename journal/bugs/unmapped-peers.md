# unmapped-peers: `disable-peers` for every ISP left peers on outside the map

Status: fixed

With peers disabled for every ISP, a viewer outside the map still got 95% of its bytes from peers.

**Cause.** Addresses outside the map form an ISP of their own, `(unmapped)`, which no listing of the map shows. An operator who disabled every ISP of the map had not disabled that one.

**Fix.** It counts as disabled while every ISP of the current map is. Its viewers then neither fetch from peers nor upload. It can still be disabled by name.

**Rejected.** Disabling it as soon as any ISP is disabled, since an unmapped address could belong to that ISP. A lever for one ISP would then change the service of viewers who are probably elsewhere.

**Test.** `ShardUnmappedTest`. Without the fix, its first two tests get the peer in place of the server.
