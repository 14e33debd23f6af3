# maps-3: a restore silently ended following

Status: fixed

Found by a model testing maps and ALTO. A model testing backup and restore found it too (restore-8). After a restore of a backup with the same subscription, the backup's costs stayed in force and `show` printed `connecting`.

**Cause.** The restore removed the subscription and wrote it again. If no 200 ms tick fell between, the old follower lived on, and compared the upstream with its cached maps.

**Fix.** The maps and subscriptions of a restore commit in one transaction, which also ends every follower's session (maps-2). A crash between the former three steps can no longer drop the subscriptions either.

**Test.** `MapWriteTest.followingResumesAfterARestore`.

The test fails when the fix's deciding line is removed, and the reproduction exits with 0.
