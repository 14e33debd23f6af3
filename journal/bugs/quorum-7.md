# quorum-7: emptied founders found a second cluster beside a reachable member

Status: fixed

**Found** by a model testing quorums. Three founders restarted together with empty disks while a fourth tracker ran, with no partition. In 2 of 20 attempts they founded a [second cluster](control-1.md).

**Cause.** Founders know only their seeds. A member announced itself to one other member every 500 ms, and the founders did not wait for that. Nor did an announcement stop a founding until the table had been fetched.

**Fix.** A member announces itself to all members at each step. A leader with an empty table waits until 1.5 s after its start, and founds nothing for 10 s after an announcement.
A member that is paused or slower than that is a case of control-1.

**Cost.** A first start of several trackers takes up to 1.5 s longer. Each pair of members exchanges four small requests a second.

**Test.** `NodeAnnouncerTest.oneAnnouncementKeepsEveryRestartedMemberFromFounding`. The reproduction passed 20 of 20 attempts.
