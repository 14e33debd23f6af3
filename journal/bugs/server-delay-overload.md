# server-delay-overload: a delay on the servers' path made idle trackers pace every viewer

Status: fixed

Found by a model testing the trackers. Only the servers' datagrams took 400 ms longer, for 5 s in every 10, and trackers whose threads were 2% busy gave paces of 13 s. 92c502a9 had no [detector of queues](../hidden-queue.md).

**Cause.** Late servers counted as a queue unless viewers' echoes were younger than half of the delay. An echo is at least 0.6 s old, so it contradicts only delays above 1.2 s, and never in the first period.

**Fix.** Each serving thread also follows the clocks of up to 1,024 viewers. If over 70% of their datagrams in the period are under 100 ms late, there is no queue. It allows them a drift of only 0.1%, because 4% of a viewer's interval would hide 400 ms.

**Cost.** A hash and three array reads for each offer of a viewer. Viewers that first appear behind a standing queue look undelayed. They get a slot only if it is free, or after its holder has been silent for a minute. [Simulated crowds](../testing-page-and-move-fixes.md) that met free slots were served as well as before.

**Tests.** `QueueLimitEstimatorTest.viewersClocksTellTheServersOwnDelayFromAQueue` and `core/late_servers_cause_false_overload`.
