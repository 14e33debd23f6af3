# alto-9: a follower ignored a changed directory

Status: fixed

Found by a model testing maps and their connectors. The upstream named another default network map, and kept the old one, which the follower went on polling. A stream had the same flaw.

**Fix.** The directory is read again at each poll interval, and a change starts a new connection. A failure to read it ends nothing.

**Test.** `MapFollowTest.changedDirectoryIsFollowed` failed before the fix, for polling and for a stream.
