# catalogue-7: parallel copies fill a server's disk with partial files

Status: fixed

Found by a model testing publishing and the title lifecycle. Four titles of 180 MB on a 460 MiB disk left four partial files, no free byte and no title.

**Cause.** Each of four threads checked the free space once, at its start, and a failed copy kept its partial file.

**Fix.** `TitleCopier` checks before every piece that the copy's remainder and 256 MiB still fit, and otherwise deletes its partial file. The copy with the largest remainder yields first, and a monitor keeps all from yielding at once. A reservation in memory was the obvious fix, but sees neither the other servers that share the directory nor a publisher.

**Cost.** A copy that yields loses its progress, and each piece costs one `statfs`.

**Test.** `TitleCopierTest.copyThatNoLongerFitsFreesItsSpace` fails if the partial file is kept. On real processes, 2 titles were copied and 301 MB stayed free, as in the run without the trigger.
