# access-6: the file of an interrupted copy stays, and blocks later copies

Status: fixed

Found by a model testing publishing and servers. The title had arrived through `publish` instead. Its partial file of 120 MB stayed, and the next title no longer fitted.

**Cause.** Only a copy or a deletion of the same title removed a partial file. Those of withdrawn titles, and of titles that `copied_titles` no longer selects, stayed too.

**Fix.** Every 10 s the server deletes the partial files of complete titles, and those that it would not resume and nobody has written for 5 minutes. That delay spares a server that shares the directory with other patterns. It costs one more listing of the directory.

**Tests.** `ServerCopyTest.partialFileOfATitleThatHasArrivedIsDeleted` fails without the fix, and `TitleCopierTest` covers the selection. The reproduction passes.
