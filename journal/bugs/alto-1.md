# alto-1: `map import` dropped rows of a pipe

Status: fixed

Found by a model testing maps and their connectors. It imported 18,743 of 20,000 rows from `/dev/stdin`, and exited with 0.

**Cause.** The table is opened once for each candidate separator, and each read consumed a buffer.

**Fix.** Only a regular file is read, as for `push`. A copy to a temporary file would accept pipes, but needs a size limit of its own.

**Test.** `PrefixImporterTest.inputThatCannotBeReadTwiceIsRejected` failed before the fix.
