# ticket-reveals-cache: one ticket lists a peer's viewing history

Status: fixed

Found by a model testing the SDK. A neighbor with a ticket for one title presented it for every other title id. The peer answered 403 for those in its cache, and 404 for the rest.

**Cause.** `UploadAdmission.authenticateRequest` verified only the ticket's MAC. Its title, incarnation and expiry were compared when the slot was taken, after the store had been asked for the digest and the piece.

**Fix.** `UploadGate.isValid` compares all three during authentication, so nothing is looked up for an invalid ticket. That also stops an expired ticket from following a peer's progress through its own title.
A server now answers an expired ticket for a withdrawn title with 403 instead of 410; the viewer's pass then gets the 410.

**Tests.** `PieceServerTest.invalidTicketLearnsNothingAboutTheHeldPieces` and `viewer/ticket_reveals_watched_titles`. A page had the same mistake for expired tickets, which a test in `web/test` covers.
