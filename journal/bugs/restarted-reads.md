# restarted-reads: repeated reads with a short timeout never left a silent server

Status: fixed

Found by a model testing the viewer SDK. With a read timeout of 1 s and no tracker, an HLS title delivered nothing beside an idle server.

**Cause.** A read's timeout cancelled its transfer before that transfer's own timeout, so no failure was recorded, and the next read chose the same server.

**Fix.** An abandoned job lingers for 2 s, or until its first block. A repeated read continues its requests and timeouts. A later read elsewhere takes its slot at once. This also covers a player that closes and reopens its request.

**Cost.** An aborted request that had no block yet receives one, and up to 40 ms more.

**Tests.** `ReadFairnessTest.repeatedReadsLeaveASilentServer`. `viewer/repeated_read_keeps_silent_server` now gets its segment in 4 s.
