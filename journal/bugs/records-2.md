# records-2: one hung title file unlists all titles of a server

Status: fixed

Found by a model that tried to break the fix of [access-1](access-1.md), which caused it. One file was a link to a hung volume, and after 10 s no viewer got a healthy title.

**Cause.** The scan is serial, and any block counted as the directory's.

**Fix.** A scan that is blocked at a file ends only that title's report.

**Sibling.** The scan still noticed no new file until that call returned: see [writes-11](writes-11.md).

**Test.** `ContentDirectoryTest.fileThatBlocksAScanEndsOnlyItsOwnReport` fails without the fix. The reproduction passes.
