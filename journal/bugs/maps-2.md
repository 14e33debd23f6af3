# maps-2: a paused control leader rolled followed maps back

Status: fixed

Found by a model testing maps and ALTO. After a pause, the old leader published buffered events of the upstream that its successor had already superseded. The wrong cost stayed until the upstream changed again.

**Cause.** The guard compared the source's content with what the follower last saw. A cost that rose and fell again passed it.

**Fix.** Each connection to the upstream first writes a random session id to the control table, and the transaction that commits a version checks that id. A follower whose id was replaced restarts.

**Rejected.** A check of the control term fences the deposed leader, but does not tell a live follower that a restore replaced its source (maps-3). The session id does both.

**Cost.** One control write for each connection attempt.

**Test.** `MapFollowTest.deposedFollowerCannotPublishWhatItReceivedEarlier`.

**Wrong test.** Its first version passed without the session check, because the paused node saw the current table and stopped its follower. With a frozen copy it fails without the check.
