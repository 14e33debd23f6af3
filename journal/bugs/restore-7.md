# restore-7: viewers stayed with a shard that a restore had removed

Status: fixed

Found by a model testing backup and restore. Two of four viewers had no list after 150 s.

**Cause.** A new directory did not affect existing links, and `NOT_LEADER` is no evidence of an outage.

**Fix.** A viewer closes the links whose shards a newer directory lacks, and joins again. Trackers are unchanged, so it takes until the next descriptor.

**Test.** `TrackerOutageTest.viewerLeavesAShardThatANewerDirectoryLacks` failed without the fix. In the script, all four had a list 34 s after the restore.
