# access-9: a title with an unreadable sector stays reported

Status: fixed

Found by a model testing publishing and servers. Each read of one byte failed with EIO, and the server logged nothing, counted nothing and kept reporting the title.

**Cause.** An upload took every I/O error for a transient lack of descriptors. Behind that lay a second fault: after a read error, the retry 10 s later trusted the seal, and would have reported the title again unread.

**Fix.** A read error, or a denied permission, has the piece checked again; a viewer drops it from its cache. The retry reads the piece that failed.

**Tests.** `PieceServerTest.readErrorIsReportedToTheStore` and `ContentDirectoryTest.sealedTitleWithAReadErrorIsReportedOnlyAfterThatPieceIsRead` fail without the fix. The reproduction passes.
