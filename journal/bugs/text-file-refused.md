# text-file-refused: a typed key and TTML after a long comment are taken for error messages

Status: fixed

Found by a model [testing the fixes of `publish`](../testing-publish-fixes.md). One was a key of 15 characters and a newline, as `echo` writes it. The other began with a comment of over 1 KiB. 92c502a9 published both.

**Cause.** The check of [published-page](published-page.md) counted a key's characters without the newline, and saw only a file's first KiB.

**Fix.** Text of 16 bytes is a key. A file that begins with a comment gets a sample of 16 KiB, since accepting the comment alone would let pages through.

**Test.** `OriginLayoutTest.typedKeyMayEndInANewline` and `longCommentMayPrecedeSubtitlesButHidesNoPage`.
