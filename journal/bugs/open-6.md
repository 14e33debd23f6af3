# open-6: replacing the directory of a credential changed the TLS key

Status: fixed

Found by a model that tried to break the fix of [reused-inode](reused-inode.md). The directory of the credential was replaced, and the server restarted at once without trackers. No viewer could play.

**Cause.** Without `STATE_DIRECTORY`, the only copy of the seed was in that directory.

**First fix.** The server checked for a replacement once more when it stopped. A crash, or a replacement while it was stopped, still lost the seed.

**Fix.** The content directory has a backup, wrapped with the active access key (RFC 3394), since operators copy content between hosts. Whoever has that key can already issue passes, which is all that impersonating a server gains. A marker file beside the seed shows that a missing seed was deleted on purpose. The marker also replaced the comparison of inodes.

**Rejected.** Keeping the seed only in the content directory loses it to `rsync --delete`. A default under the home directory is not persistent in containers, and is shared by test clusters.

**Limit.** The key still changes if no copy survives: the state directory is replaced while the server is stopped, and the content directory is read-only or the backup's access key was removed meanwhile.

**Test.** `TlsSeedTest.seedOutlastsADirectoryThatIsReplacedAfterACrash` fails if the backup is not read.
