# open-6: a restart right after a renewal changed the TLS key

Status: fixed

Found by a model that tried to break the fix of [reused-inode](reused-inode.md). The directory of the credential was replaced, and the server restarted at once without trackers. No viewer could play.

**Cause.** The server exited before the next check of [catalog-5](catalog-5.md), which runs every 2 s.

**Fix.** It checks once more when it stops.

**Limit.** A crash within those 2 s, or a replacement while the server is stopped, still loses the seed. `STATE_DIRECTORY` avoids that.

**Test.** `TlsSeedTest.closeStoresTheSeedInAReplacedDirectory` fails without the fix.
