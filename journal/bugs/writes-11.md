# writes-11: one hung title file stops all titles of a server

Status: fixed

Found by a model that tried to break the fix of [records-2](records-2.md). With one viewer of the hung title, the server served nothing after 31 s. A restart never opened its ports, and deleting that title stopped all later deletions.

**Cause.** Each retry blocked one of the 16 disk threads. The scan and the deletions each had one thread.

**Fix.** `TitleReadPool` replaces a thread that has been blocked for 4 s. With four such reads, their title is refused and not reported. A scan is abandoned at a blocked file, which later scans skip until its system call returns. A deletion runs on its own thread.

**Limits.** A hung file delays the start by 10 s. At most 240 blocked reads and 1,000 blocked files are bypassed. A tester then found [catalog-10](catalog-10.md) and [catalog-11](catalog-11.md).

**Tests.** `HungFileTest.blockedReadsOfOneTitleLeaveThreadsForOthers` and `ContentDirectoryTest.fileThatBlocksAScanEndsOnlyItsOwnReport` fail without the fix. All three reproductions pass. `HungFileTest.hungDeletionDelaysNoOther` fails without the deletion's thread.

**Remaining limit.** A hung title file delays a server's start by 10 s.
