# move-hides-servers: after a move, descriptors omit a title's server during an outage

Status: fixed

Found by a model [testing the catalogue's fixes](../testing-catalogue-fixes.md), as a remainder of [origin-hides-servers](origin-hides-servers.md). A title moved, and two of three trackers died before the account service had located it again. 21 of 50 descriptors named no server.

**Cause.** The account service took any new version for an undo, after which it withholds the cached servers for 7 s. A move increments the version too.

**Fix.** A version that is higher by 1, with other origins, keeps the servers. After several unseen moves they are still withheld for 7 s, since the version could then be an undo's.

**Tests.** `origins/move_hides_server_in_outage` and `OriginLocationTest.moveKeepsAServerThatTheTrackersCannotName`.
