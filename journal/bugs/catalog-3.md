# catalog-3: a title file with an unreadable header is neither repaired nor removed

Status: fixed

Found by a model testing publishing and servers. The server logged "Input/output error" at every attempt.

**Cause.** Only `publish` took a read error for an unidentifiable file.

**Fix.** A copy quarantines such a file too. A deletion does so after three failures, since a transient error would otherwise leave deleted content on disk.

**Tests.** `TitleCopierTest.truncatedOrUnreadableFileIsCopiedAgain` and `onlyAnUnreadableFileOfADeletedTitleIsQuarantined` fail without the fix.
