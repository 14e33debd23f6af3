# reused-inode: recreating the directory of a credential changes the TLS key at the next start

Status: fixed

A lead from reading the fix of [catalog-5](catalog-5.md), reproduced in a test on ext4. A model testing servers found it on real processes too. Its script now stops at its own precondition, since no inode is reused in 10 replacements.

**Cause.** A replaced directory was recognized by its inode. One that is deleted and created again gets the same inode, so the seed counted as deleted by the operator.

**Fix.** The server keeps the directory open, so its inode cannot be reused. Its creation time would not do: where a file system has none, Java returns the modification time, and a seed that was deleted after a leak would return.

**Cost.** The directory's volume cannot be unmounted while the server runs.

**Test.** `TlsSeedTest.seedFollowsAReplacedDirectoryWithoutABackup` fails without the fix.
