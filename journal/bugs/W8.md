# W8: the checks of bans and starvation were weaker than the promises

Status: open

Found by a model comparing the checks with their history.

| Check | Verdict |
|---|---|
| A ban was checked at four accusers under one leader | Fixed, once K10 and core-5 were: two accusers, across leaders. 150 schedules of `fault-base` had no violation |
| An empty list failed nothing | Cannot happen: `SourceList` refuses to be built or decoded without an assignment |
| Starvation counts 10 s after the deadline, and one byte is a delivery | Unchanged. The counter is for the promise of a source, which has no deadline; the gate's late share covers the 4 s. A viewer that a trickling server holds for good would show only as one late piece and its stall time |

**Expected failure.** `ScoringTest.partOfAPieceInNinetySecondsViolatesLiveSource`. A fix must tell a trickling server from a slow downlink, which the checker does not know.
