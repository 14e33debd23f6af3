# K21: the account service has more power than it needs

Status: open

From the journal of [title grants](../title-grants.md). Two of three parts are fixed.

**Fixed: `key_ring_file`.** It was accepted with a warning, although it lets the host that faces the Internet issue operators' credentials. It is now an error that names the command to run. This breaks a configuration of the first release, with an upgrade step. `TitleLifecycleTest.accountServiceRefusesTheKeyRing` fails without the fix.

**Fixed: a viewer credential with a server's id locked that server out,** if the viewer reached a shard first. Account keys can issue one. Reserving the ids below 2^32 at the tracker would have refused the viewers of any custom account service that numbers them from 1. Instead a server takes the id over (`MemberRegistry.convertToServer`). A viewer that also knows the running server's incarnation can still hold a shard that has not heard that server, until the server restarts. `ShardEndpointTest.viewerCredentialWithAServersIdDoesNotLockThatServerOut` fails without the fix.

**Open: passes appear in `exchange_urls`,** and so in a proxy's log. The documented HTTPS exchange presents its pass in no other way, so removing it would break those clients. A logged pass fetches one title on the direct path for at most an hour. Test: `ServerOperationTest.exchangeUrlsHoldNoAccessPass`.
