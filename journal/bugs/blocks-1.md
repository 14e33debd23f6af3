# blocks-1: a server keeps serving another title's tree

Status: fixed

Found by a model testing verified blocks. After one title's `.DIGEST.tree` was overwritten with another's, the server never rebuilt it. Viewers rejected it, and played exactly but by whole pieces.

**Cause.** The server checked only the file's own checksum, which any whole tree passes.

**Fix.** It also compares the manifest's digest in the tree's header with the title's.

**Test.** `TreeStoreTest.treeOfAnotherTitleIsRebuiltAfterARequest`, and the system test `blocks/damaged_trees`.
