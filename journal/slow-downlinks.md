# Viewers whose own link is the bottleneck

## Problem
Every verdict assumed that a healthy source delivers the slot rate. At 4.5 to 6 Mbit/s a piece takes 2.7 to 3.6 s of its 4 s, and `slow-downlinks` had 0.067% late.
At 3 Mbit/s every source looked slow, and two such viewers got a healthy peer backed off for everyone.

## Blame
Comparing with the best rate that the viewer has seen needs no second source, but is wrong whenever Wi-Fi degrades. So a slow source is always reported as
`SUSPECTED`, which keeps it from that viewer alone, and accused only when its replacement has reached 85% of the slot rate and 1.5 times its rate.
Dropping the lease without a report was no option: the tracker lists the same peer again, and two slow transfers from it look like a slow link.
An accusation that no tracker has acknowledged for 6 s becomes a suspicion, or an ISP's outage would end with thousands of reports against healthy peers.

## Lateness
The guess was that overlapping transfers and needless switches made the pieces late. The report's causes said otherwise: 90% followed a departed or unreachable peer, whose 700 ms
timeout is more than the slack. Tracing each late piece found the rest. `sim`, seed 1, cumulative:

| Change | Late | Delivery cost |
|---|---|---|
| None | 0.0667% | 41.98% |
| One transfer at a time on a slow link; a silent source is replaced when the slack is used up, after at least 80 ms | 0.0148% | 41.98% |
| A switch is judged by the measured downlink. Every rescue had been followed by two more switches, each 130 ms (90 s scored; 0.0157% before) | 0.0067% | |
| A viewer's first peer gets 220 ms and a round trip to accept the connection | 0.0021% | 41.99% |

Seeds 2 and 3 give 0.0032% and 0.0017%. What remains is mostly corrupt pieces and two failures in a row, which no timeout can save.
At scale 0.02 and 300 s, `steady` went from 69.32% to 69.30% and `peak` from 67.41% to 67.43%, with no late piece.

A silence of 80 ms proves nothing, and on a real link one lost packet causes it. The replaced transfer therefore stays open. If it is still silent after 700 ms, its source is accused as before;
if it resumes, nobody is, and the timeout doubles. The simulator has no such pauses, so the doubling is tested only by a unit test. A direct request to a server in parallel
would have saved the list's round trip, and was not built: it would bypass the tracker for every such pause.
