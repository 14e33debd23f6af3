# restored-block-hashes: a restore silently drops the block hashes of titles on origins

Status: fixed

Found by a model reading the manual and the journal. After a restore such titles started more slowly, nothing said so, and `title add-hashes` failed for them, although it is the command for lost block hashes.

**Cause.** A backup has no trees, and the command read titles only from a server's directory.

**Fix.** `status` names the titles. `title add-hashes` gives the trackers a server's tree, or reads the title from its origin, and then needs no content directory. It also refuses a directory that does not exist.
Backups still have no trees. They can be computed again, and the 54 backups that the timer keeps would take 4.7 TB for 40,000 titles of 1 GB.

**Cost.** The command asks the trackers once for each title. An origin that needs a signature or a trust file is read only by `publish`, which the error says.

**Test.** `OriginBackupTest.statusNamesTheBlockHashesThatARestoreLacksAndAddHashesReadsThemAgain`.
