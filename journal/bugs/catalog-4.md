# catalog-4: a truncated title file is never copied again

Status: fixed

Found by a model testing publishing and servers. Another server had the title intact.

**Cause.** A file counted as complete if its manifest had the right digest.

**Fix.** A file with a wrong or unreadable piece is copied again, unless it has been replaced since that check.

**Test.** `TitleCopierTest.truncatedOrUnreadableFileIsCopiedAgain` fails without the fix.
