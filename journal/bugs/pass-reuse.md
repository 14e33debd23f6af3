# pass-reuse: a pass opens another title that has reused its id

Status: fixed

All trackers lost their disks, and a new title got id 0 under the same keys. A pass for the lost title fetched the new one from a server.

**Cause.** Passes and tickets named only the id.

**Fix.** Both carry the start of the manifest digest, which servers, peers and trackers compare with their own. See [the design](../pass-binding.md).

**Tests.** `PieceServerTest.passAndTicketOpenOnlyTheirContent` fails without the source's check, `HttpsExchangeTest.passForOtherContentUnderTheIdIsRefused` without the tracker's, `HttpsExchangeTest.ticketInheritsTheTagOfAPassForATitleThatTheCatalogueLacks` with the viewer id in tickets, and `PassBindingTest.descriptorsPassIsBoundToItsContent` with an id pass in descriptors.
