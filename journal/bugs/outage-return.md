# outage-return: after a long outage of all trackers, viewers return to peers about 10 s too late for the gate

Status: open

`tracker-outage` stops every tracker for 2 minutes. In `sim` at 722fbe0c, no piece is late beyond 1 in 3 million, nothing is refused, and no promise is violated. But it misses the gate:

| Scale; seed | Send rate beyond the allowance (limit 1.5) | Rise of the server share, points (limit 2) |
|---|---|---|
| 0.02; 3601 | 1.83 | 7.0 |
| 0.02; 3602 | 1.87 | 7.2 |
| 0.004, for 230 s; 1 | 2.24 | 5.2 |

An earlier release met it narrowly at scale 0.05, with [1.49 and 1.5 points](../earlier-performance.md). The gate allows 30 s for the return, and seed 3601 needs about 40:

| Seconds after the restart | Before the outage | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|---|
| Messages to trackers for each viewer and second | 0.126 | 0.171 | 0.222 | 0.220 | 0.213 | 0.149 | 0.132 |
| Server share, % | 30.9 | 99.5 | 82.2 | 48.9 | 37.9 | 32.4 | 31.9 |

**The cause was not isolated.** The likely one is that a viewer with [hints](../hints.md) sends a silent shard only one datagram in 10 s. Most therefore get their first list before the peers are listed again, and move at their next refresh, 20 s later.
Shorter spacing would raise the send rate during the outage, which has its own limit.

**Test.** `OutageReturnTest`, an expected failure with 1,500 viewers. `sowatch lab run scenarios/tracker-outage.yaml --mode sim --scale 0.004 --duration 230 --report report.json` repeats it in half a minute.
