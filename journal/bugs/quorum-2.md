# quorum-2: a slow link blocks `node drain`

Status: fixed

**Found** by a model testing membership. With a round trip of 650 ms to one tracker, another's drain never ended, although a third was healthy.

**Cause.** The leader refused the slow target ([lists-5](lists-5.md)), and the planner, which did not know why, chose it again.

**Fix.** Each tracker pings the members, and reports those that missed three pings in a row (`LinkProbe`). The planners avoid such a target as they do a slow disk. See also [moves-1](moves-1.md).

**Rejected.** Remembering refusals in the controller: `status` and the handover at a stop plan on other trackers, and a repaired link would stay unused until the memory expired.

**Cost.** One small request a second from each tracker to each other.

**Test.** `LinkProbeTest.drainAvoidsTargetBehindSlowLink` fails if the planners ignore the report. The reproduction drains in 4 s (1 run).
