# K21: the account service has more power than it needs

Status: fixed

From the journal of [title grants](../title-grants.md).

**Fixed: `key_ring_file`.** It was accepted with a warning, although it lets the host that faces the Internet issue operators' credentials. It is now an error that names the command to run. This breaks a configuration of the first release, with an upgrade step. `TitleLifecycleTest.accountServiceRefusesTheKeyRing` fails without the fix.

**Fixed: a viewer credential with a server's id locked that server out,** if the viewer reached a shard first. Account keys can issue one. Reserving the ids below 2^32 at the tracker would have refused the viewers of any custom account service that numbers them from 1. Instead a server takes the id over (`MemberRegistry.convertToServer`). At first that needed another incarnation than the viewer's, so a viewer that had read the server's from a ticket still held the shard. The server's credential now suffices. `ShardEndpointTest.viewerCredentialWithAServersIdDoesNotLockThatServerOut` fails without the fix.

**Not a bug: a gateway's credential can claim any viewer's address.** Only the gateway sees a browser's address, so trackers have no second witness. Its holder still needs the viewer's own credential and pass for a list.

**Fixed: passes appeared in `exchange_urls`,** and so in a proxy's log, from which anyone could fetch that title for up to an hour. A header would break the released HTTPS clients, which only append to the URL. So the URL has the pass with a hash of its MAC. The exchange listener turns that back into the pass, which counts only with its viewer's credential; servers refuse it.

Trackers must be upgraded before the account service, as the upgrade steps already say. An SDK of ec8b68cd still works, but goes on writing the pass itself into its URLs. The current one does so only if its descriptor lacks the new form. Each HTTPS exchange costs a few more HMACs, which was not measured; datagrams cost none. `ServerOperationTest.exchangeUrlsHoldNoAccessPass` fails without the fix, and `HttpsExchangeTest.exchangeFormGrantsOnlyWhatItsPassGrants` covers the tracker.

A model reading that fix found that a copier's URL still held its pass, because only the playing title's descriptor was consulted. The copy's own now decides (`CopyPassTest`).
