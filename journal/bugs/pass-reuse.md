# pass-reuse: a pass opens another title that has reused its id

Status: open

All trackers lost their disks, and a new title got id 0 under the same keys. A pass for the lost title fetched the new one from a server.

**Cause.** Passes and tickets named only the id.

**Fix.** Both carry the start of the manifest digest, which servers, peers and trackers compare with their own. See [the design](../pass-binding.md).

**Open: passes without a tag.** An account service that was written from the first protocol issues them, and they open whatever has their id. Such a pass names no content and no time of issue, so a verifier cannot tell the lost title's from the new one's. Refusing them all would stop every viewer of such a service. The reference service issues none to viewers. `PieceServerTest.viewersIdPassOpensNoLaterContentUnderItsId` is an expected failure.

Such a pass now [reserves its id](reused-id-holdings.md) if it reaches a tracker first, so the hole needs a publication before any follower or playing viewer has returned. A `cluster init` without a backup but with new keys closes it.

| Option for the rest | Why not |
|---|---|
| Refuse viewers' id passes unless a setting allows them | Only the users of such a service are exposed, and they would all have to set it |
| Refuse one that expires within an hour of its title's registration | It would stop a service with shorter passes for most of that hour at each publication, and miss one that still issues passes for the lost title |

**Tests.** `PieceServerTest.passAndTicketOpenOnlyTheirContent` fails without the source's check, `HttpsExchangeTest.passForOtherContentUnderTheIdIsRefused` without the tracker's, `HttpsExchangeTest.ticketInheritsTheTagOfAPassForATitleThatTheCatalogueLacks` with the viewer id in tickets, and `PassBindingTest.descriptorsPassIsBoundToItsContent` with an id pass in descriptors.
