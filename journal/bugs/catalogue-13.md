# catalogue-13: a flipped bit in a manifest is neither detected, repaired nor deleted

Status: fixed

Found by a model testing publishing and the title lifecycle. With one bit changed in the stored hashes, viewers got `CORRUPT`, `damaged_titles` stayed 0, `publish` blamed another cluster, and `title delete` left the file.

**Cause.** Nothing compared a stored manifest with the catalogue's digest, and the code that protects other clusters' files took any other digest for one of them.

**Fix.** Servers compare digests ([catalogue-8](catalogue-8.md)). `TitlePath` ([catalogue-9](catalogue-9.md)) computes a manifest from the file's content and the catalogue's sizes, ignoring the stored header and hashes. If that has the expected digest, the file is a damaged copy. Damage in a playlist, which only the manifest holds, cannot be told from other content, so such a file is renamed.

**Test.** `ContentDirectoryTest.flippedBitInAnyHeaderOrHashIsRepairedAndDeleted` flips a bit at each of eight offsets, and fails without the fix. On real processes the republished title played, and the deleted one's file was gone.
