# members-1: a rebuild stays on a nearly full tracker

Status: fixed

**Found** by a model testing the membership fixes. With 256 KiB free, a tracker stayed a quarantined voter 80 s after another's death, beside a healthy spare.

**Cause.** The disk probe of [control-9](control-9.md) writes 4 KiB, and each failed append freed that much again. Nothing judged a replica that failed repeatedly.

**Fix.** A replica that keeps failing for the replacement timeout is rebuilt elsewhere, whatever the cause. A larger probe would only have moved the threshold.

**Tests.** `ReplicaPlannerTest.replicaThatKeepsFailingIsRebuilt` fails without it. The reproduction passes in 2 of 2 runs.
