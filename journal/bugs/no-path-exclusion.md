# no-path-exclusion: one viewer kept a healthy peer out of all lists

Status: fixed

Found by a model testing the guards. A viewer that once had a lease reported `NO_PATH` from 130 addresses, and none of 20 other viewers then got the peer.

**Cause.** Each address added a failed pair, and the 129th excludes the source for all addresses.

**Fix.** A subject has at most four pairs on a source; a further report replaces its oldest. Ignoring a viewer after three failures in a row would not have helped, since it can claim a delivery in between.

**Cost.** The fifth address of one subject frees its first early. The log has no reporters, so a subject can add four pairs in each term, and would need 32 terms within 10 minutes.

**Tests.** `ShardRelayTest.oneViewerWithManyAddressesExcludesAPeerForNobodyElse` and `guards/one_accuser_excludes_peer_by_addresses`.
