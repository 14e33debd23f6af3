# W8: the checks of bans and starvation were weaker than the promises

Status: fixed

Found by a model comparing the checks with their history.

| Check | Verdict |
|---|---|
| A ban was checked at four accusers under one leader | Fixed, once K10 and core-5 were: two accusers, across leaders. 150 schedules of `fault-base` had no violation |
| An empty list failed nothing | Cannot happen: `SourceList` refuses to be built or decoded without an assignment |
| One byte was a delivery | Fixed. A transfer counts for at most the time that its bytes take at 5% of the bitrate or downlink. 660 schedules of `fault-base` had no violation |
| Starvation counts 10 s after the deadline | Unchanged. The counter is for the promise of a source, which has no deadline; the gate's late share covers the 4 s |

**Failed attempt.** A fixed rate of 200 kbit/s called a punctual transfer of a low-bitrate title idle. The checker is now also told each viewer's downlink, or a slow one would be a false violation.

**Test.** `ScoringTest.partOfAPieceInNinetySecondsViolatesLiveSource` was an expected failure before the fix.
