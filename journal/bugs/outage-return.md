# outage-return: after a long outage of all trackers, viewers return to peers about 10 s too late for the gate

Status: fixed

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

**Cause.** A viewer with [hints](../hints.md) sends a silent shard one datagram in 10 s, and half of those go to a follower. The outage had used up its credits and returns, so it followed the follower's hint only 10 s later.

**Fix.** The first hint after 15 s of silence is followed at once. In the test's run, in each 10 s after the restart:

| | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 |
|---|---|---|---|---|
| Server share before, from 2.6% | 87.9 | 59.0 | 26.4 | 10.8 |
| After | 87.1 | 25.3 | 3.1 | 2.4 |
| Exchanges a viewer and second, before | 0.13 | 0.17 | 0.17 | 0.15 |
| After | 0.19 | 0.21 | 0.19 | 0.12 |

The gate allows 0.34 then. The larger runs above were not repeated.

**Test.** `OutageReturnTest`, with 1,500 viewers. `sowatch lab run scenarios/tracker-outage.yaml --mode sim --scale 0.004 --duration 230 --report report.json` repeats it in half a minute.
