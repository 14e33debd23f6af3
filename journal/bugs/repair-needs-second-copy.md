# repair-needs-second-copy: a server that has filled its disk never replaces a damaged title

Status: fixed

Found by a model [testing the clients and connectors](../testing-clients-0.5.md). The server stops offering the title, keeps its file, and logs "has less than 328436452 bytes free" at every retry. Another server has an intact file.

**Trigger.** One byte of a title's file changes on a server whose free space is below 256 MiB plus the title's size. That is the normal state with `copied_titles: ['*']` and a catalogue that exceeds the disk.

**Cause,** from reading the code. `TitleCopier.copyTitle` writes a whole new file beside the damaged one, and `checkFreeSpace` demands room for both. It neither repairs the damaged piece in place nor counts the space that the replacement frees.

**Test.** The system test `catalogue/full_disk_keeps_damaged_copy` failed in 2 of 2 runs, and passed in 2 of 2 with `--control`.

**Fix.** If a second copy does not fit, the server rewrites only the damaged pieces of the file itself, and seals it again. An interrupted repair leaves the file no worse. Renaming it to a partial copy was rejected: those are deleted when space is short, and it may be the only copy.
With enough space, a new file still replaces it, which also avoids a bad sector. `TitleCopierTest.damagedFileIsRepairedInPlaceOnAFullDiskAndOutlastsAFailedRepair` covers it in CI.
